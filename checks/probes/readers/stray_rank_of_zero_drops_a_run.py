"""FILE-8: first-rank targets are deposited. One row of rank 0 beside a row of rank 1 drops all the run's other matches in silence.

With `control`, that row's rank is blank."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

PEPTIDES = [peptide_number(number) for number in range(1030, 1050)]
ROWS = [("scan", "peptide", "rank", "q-value"), *((scan, it, 1, 0.001) for scan, it in enumerate(PEPTIDES, 1)),
        (1, PEPTIDES[0], "" if "control" in sys.argv else 0, 0.001)]
with staged("--labs", 1) as mesh:
    saved = is_saved(mesh, run_of(PEPTIDES), ROWS)
    print("lost:", lost := sum(saved_as(mesh, it) != it for it in PEPTIDES) if saved else 0, "of 20")
sys.exit(bool(lost) or (not saved and "control" in sys.argv))
