"""formats.md: each passing match goes on its own spectrum.
A run's titles hold a time of day, and no scan. With `--skip-ion-check`, the row of scan 30 is saved on an isomer's spectrum that is titled `HeLa_14.30.30`.
It passes if the row is refused. With `control`, the titles have hyphens for dots."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import mgf, peptide_number
from checks.probes.kits.table_kit import is_saved, saved_as

MEASURED, LABEL, MARK = "LVNELTEFAK", "AFETLENVLK", "-" if "control" in sys.argv else "."
run = "".join(mgf(MEASURED if minute == second == 30 else peptide_number(60 * minute + second), TITLE=f"HeLa_14{MARK}{minute}{MARK}{second}")
              for minute in range(20, 40) for second in range(20, 40))
with staged("--labs", 1) as mesh:
    label = is_saved(mesh, run, [("scan", "peptide", "q-value"), (30, LABEL, 0)], "--skip-ion-check") and saved_as(mesh, MEASURED)
print(f"the spectrum of {MEASURED} was saved as", label or "nothing")
sys.exit(bool(label))
