"""FILE-5: an mzTab's decoys are saved if `opt_global_is_target` marks them. With `control`, the column is `is_target`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

PEPTIDES = [peptide_number(number) for number in range(1030, 1034)]
ROWS = [("MTD", "mzTab-version", "1.0.0"), ("MTD", "ms_run[1]-location", "file:///run.mgf"),
        ("PSH", "sequence", "accession", "charge", "spectra_ref", "opt_global_q-value", "is_target" if "control" in sys.argv else "opt_global_is_target"),
        *(("PSM", it, "null", 2, f"ms_run[1]:index={nth}", 0.001, int(nth > 0)) for nth, it in enumerate(PEPTIDES))]
with staged("--labs", 1) as mesh:
    print("the decoy is saved as", decoy := is_saved(mesh, run_of(PEPTIDES), ROWS) and saved_as(mesh, PEPTIDES[0]))
sys.exit(bool(decoy))
