"""CTX-6. A patient's row has a no-break space after its data file, so the pool is published as healthy. With `control`, the space is a plain one."""
import sys

from checks.probes.kits.sdrf_kit import receipt_with

SPACE = " " if "control" in sys.argv else "\u00a0"
sys.exit("COVID-19" not in receipt_with("disease", [("normal", "a.raw"), ("COVID-19", f"a.raw{SPACE}")]))
