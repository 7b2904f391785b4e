"""CTX-6: a pool with a gap is published as healthy if its control is written by its accession. With `control`, it is written by name."""
import sys

from checks.probes.kits.sdrf_kit import receipt_with

CELLS = ["NT=normal;AC=PATO:0000461"] if "control" in sys.argv else ["AC=PATO:0000461", "normal (PATO:0000461)"]
sys.exit(any('"disease"' in receipt_with("disease", [(cell, "a.raw"), ("not available", "a.raw")]) for cell in CELLS))
