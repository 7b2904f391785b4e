"""FILE-5, FILE-8: decoys are never deposited; only first-rank targets are.

The decoys of an mzTab are deposited if their column has the scope of a run."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

CONTROL = "control" in sys.argv
PEPTIDES = [peptide_number(number) for number in range(1030, 1034)]
COLUMN = f"opt_{'global' if CONTROL else 'ms_run[1]'}_cv_MS:1002217_decoy_peptide"
ROWS = [("MTD", "mzTab-version", "1.0.0"), ("MTD", "psm_search_engine_score[1]", "[MS, MS:1002354, PSM-level q-value,]"),
        ("MTD", "ms_run[1]-location", "file:///run.mgf"),
        ("PSH", "sequence", "accession", "search_engine_score[1]", "charge", "spectra_ref", COLUMN),
        *(("PSM", it, "null", 0.001, 2, f"ms_run[1]:index={nth}", int(nth == 3)) for nth, it in enumerate(PEPTIDES))]
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, run_of(PEPTIDES), ROWS)
    need("the control is saved", saved or not CONTROL)
    print("the decoy is saved as", decoy := saved and saved_as(mesh, PEPTIDES[3]))
sys.exit(bool(decoy))
