"""CTX-6. `NT=normal;NT=COVID-19` is published as healthy. With `control`, each term has a row."""
import sys

from checks.probes.kits.sdrf_kit import receipt_with

CELLS = ["NT=normal", "NT=COVID-19"] if "control" in sys.argv else ["NT=normal;NT=COVID-19"]
sys.exit("COVID-19" not in receipt_with("disease", [(cell, "a.raw") for cell in CELLS]))
