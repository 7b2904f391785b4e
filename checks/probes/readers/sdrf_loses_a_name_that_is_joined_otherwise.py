"""CTX-6: a cell's second term is still lost unless it is `;NT=`. With `control`, it is."""
import sys

from checks.probes.kits.sdrf_kit import receipt_with

CELLS = [f"NT=normal;AC=PATO:0000461{between}NT=COVID-19;AC=MONDO:0100096" for between in ([";"] if "control" in sys.argv else ["|", ", "])]
CELLS += [] if "control" in sys.argv else ["COVID-19;NT=normal"]
sys.exit(any('"disease":"normal"' in receipt_with("disease", [(cell, "a.raw")]) for cell in CELLS))
