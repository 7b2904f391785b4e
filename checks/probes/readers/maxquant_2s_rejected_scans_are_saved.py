"""FILE-10, and formats.md: "a match that the file rejects" is left out. MaxQuant 2.x leaves `Identified` empty where 1.x wrote `-`
(github.com/cbielow/PTXQC/issues/119). Such rows of msmsScans.txt are still saved. With `control`, they have the `-` of 1.x."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

PEPTIDES, NO = [peptide_number(number) for number in range(3100, 3110)], "-" if "control" in sys.argv else ""
ROWS = [("Raw file", "Scan number", "Identified", "MS/MS IDs", "Sequence", "Charge", "Modified sequence", "Score", "PEP"),
        *(("run", scan, "+", scan, it, 2, f"_{it}_", 150, 1e-9) for scan, it in enumerate(PEPTIDES[:6], 1)),
        *(("run", scan, NO, -1, it, 2, f"_{it}_", 4.9, 1) for scan, it in enumerate(PEPTIDES[6:], 7))]
with staged("--labs", 1) as mesh:
    need("the accepted matches are saved", is_saved(mesh, run_of(PEPTIDES), ROWS, "--prefiltered") and saved_as(mesh, PEPTIDES[0]))
    print("saved, although MaxQuant rejected them:", rejected := [it for it in PEPTIDES[6:] if saved_as(mesh, it)])
sys.exit(bool(rejected))
