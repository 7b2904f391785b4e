"""formats.md: each passing match goes on its own spectrum.
A table has three rows of another run, and does not name its runs. One is an isomer of this run's spectrum of its number, and shares the ions of both ends.
It is saved on that spectrum. With `--skip-ion-check`, so is an isomer that shares none. With `control`, the table names its runs."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

UNIDENTIFIED, OWN, IS_CONTROL = "LVNELTEFAK", [peptide_number(it) for it in range(20)], "control" in sys.argv
mislabelled = []
for isomer, *flags in ["LVNTEFLEAK"], ["AFETLENVLK", "--skip-ion-check"]:
    foreign = [(1, "W" * 15 + "K"), (2, "W" * 16 + "K"), (21, isomer)]
    rows = [("scan", "peptide", "q-value", "run"), *((*row, 0, "run") for row in enumerate(OWN, 1)), *((*row, 0, "other") for row in foreign)]
    with staged("--labs", 1) as mesh:
        if is_saved(mesh, run_of([*OWN, UNIDENTIFIED]), [row[:3 + IS_CONTROL] for row in rows], "--skip-invalid", *flags):
            need("the run's own rows are saved", saved_as(mesh, OWN[5]) == OWN[5])
            mislabelled += filter(None, [saved_as(mesh, UNIDENTIFIED)])
        else:
            need("the control is saved", not IS_CONTROL)
print(f"the spectrum of {UNIDENTIFIED} was saved as", mislabelled)
sys.exit(bool(mislabelled))
