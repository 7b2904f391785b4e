"""FILE-8: the best match is deposited. Percolator's winner is left out if a runner-up with the same q-value looks incomplete, as N for D does.
With `control`, the runner-up has a worse q-value."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

BEST, SECOND, OTHERS = "LVTDELGEFAK", "LVTNELGEFAK", [peptide_number(number) for number in range(3500, 3504)]
ROWS = [("PSMId", "score", "q-value", "posterior_error_prob", "peptide", "proteinIds"), ("run_101_2_1", 3, 0.0002, 1e-9, f"K.{BEST}.A", "P1"),
        ("run_101_2_2", 1, 0.008 if "control" in sys.argv else 0.0002, 1e-3, f"K.{SECOND}.A", "P2"),
        *((f"run_{scan}_2_1", 3, 0.0002, 1e-9, f"K.{it}.A", "P3") for scan, it in enumerate(OTHERS, 102))]
with staged("--labs", 1) as mesh:
    need("it is saved", is_saved(mesh, run_of([BEST, *OTHERS]).replace("SCANS=", "SCANS=10"), ROWS))
    print("the spectrum is saved as", found := saved_as(mesh, BEST))
sys.exit(found != BEST)
