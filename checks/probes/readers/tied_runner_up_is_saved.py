"""FILE-8, and formats.md: "the lowest q-value wins, and then the best score", and "no match that it has beaten takes its place".
Percolator's `score` is not read, so two matches with one q-value tie. If a check leaves the best out, the runner-up is saved, and no tie is reported.
With `control`, the runner-up has a worse q-value."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

CONTROL = "control" in sys.argv
TRUE, BEST, SECOND, OTHERS = "LVTDELGEFAK", "LVTNELGEFAK", "LVTDLEGEFAK", [peptide_number(number) for number in range(3500, 3504)]
ROWS = [("PSMId", "score", "q-value", "posterior_error_prob", "peptide", "proteinIds"),
        ("run_101_2_1", 3, 0.0002, 1e-9, f"K.{BEST}.A", "P1"), ("run_101_2_2", 1, 0.008 if CONTROL else 0.0002, 1e-3, f"K.{SECOND}.A", "P2"),
        *((f"run_{scan}_2_1", 3, 0.0002, 1e-9, f"K.{it}.A", "P3") for scan, it in enumerate(OTHERS, 102))]
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, run_of([TRUE, *OTHERS]).replace("SCANS=", "SCANS=10"), ROWS)
    need("the control is saved", saved or not CONTROL)
    print("the spectrum is saved as", found := saved_as(mesh, TRUE))
sys.exit(found == SECOND)
