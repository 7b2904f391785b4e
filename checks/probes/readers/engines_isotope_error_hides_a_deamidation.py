"""formats.md: each passing match goes on its own spectrum, under its own peptide.
An engine that was offered no deamidation takes one for an isotope peak, and reports the plain peptide. Every ion that holds the residue shows the 0.984 Da,
but the spectrum is saved as the plain peptide, at its m/z. It passes if that row is left out or refused. With `control`, the table has the deamidation."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import hits_of
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of, saved_as

PLAIN, AS_MEASURED, OTHERS = "LVELNGTEFAK", "LVELDGTEFAK", [peptide_number(it) for it in range(20)]
labels = [*OTHERS, "LVELN[Deamidated]GTEFAK" if "control" in sys.argv else PLAIN]
with staged("--labs", 1) as mesh:
    rows = [("scan", "peptide", "q-value"), *((*row, 0) for row in enumerate(labels, 1))]
    need("the sound rows are saved", is_saved(mesh, run_of([*OTHERS, AS_MEASURED]), rows, "--skip-invalid") and saved_as(mesh, OTHERS[0]))
    print(f"the spectrum of {PLAIN} finds", found := hits_of(mesh, PLAIN))
sys.exit(bool(found))
