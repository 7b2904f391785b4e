"""CTX-6: `--sdrf` gives a file its own rows.

The sheet lists `run0.mzML` as anonymized, and `run0.D.mzML` with HIV. The first run is published with HIV, with no warning. With `control`, the other
run is `run0.C.mzML`."""
import sys

from checks.harness.scene import staged
from checks.probes.kits.sdrf import context_of

CONTROL = "control" in sys.argv

with staged("--labs", 1) as mesh:
    other = "run0.C.mzML" if CONTROL else "run0.D.mzML"
    context, _ = context_of(mesh, 0, f"characteristics[disease]\tcomment[data file]\nanonymized\trun0.mzML\nHIV\t{other}\n")
sys.exit("disease" in context)
