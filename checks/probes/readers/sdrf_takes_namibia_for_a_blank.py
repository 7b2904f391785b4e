"""CTX-6. A pool from `ZA` and `NA` is published as South Africa's alone. With `control`, Namibia is written out."""
import sys

from checks.probes.kits.sdrf_kit import receipt_with

receipt = receipt_with("country", [("ZA", "a.raw"), ("Namibia" if "control" in sys.argv else "NA", "a.raw")])
sys.exit('"ZA"' in receipt)
