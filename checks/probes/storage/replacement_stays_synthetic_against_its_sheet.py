"""CTX-3, CTX-6. A synthetic run is replaced with a sheet that says `not synthetic` and gives no other value. The replacement must not be synthetic.
With `control`, the sheet also names an organism."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of

PEPTIDES = [peptide_number(number) for number in range(3300, 3306)]
RUN, ROWS = run_of(PEPTIDES), [("scan", "peptide", "q-value"), *((scan, it, 0) for scan, it in enumerate(PEPTIDES, 1))]
with staged("--labs", 1) as mesh:
    sheet, organism = mesh.folder / "sdrf.tsv", "human" if "control" in sys.argv else "not available"
    sheet.write_text(f"characteristics[organism]\tcharacteristics[synthetic peptide]\tcomment[data file]\n{organism}\tnot synthetic\trun.raw\n")
    need("it is saved", is_saved(mesh, RUN, ROWS, "--origin", "synthetic"))
    need("it is replaced", is_saved(mesh, RUN, ROWS[:-1], "--sdrf", sheet, "--replace=1"))
    print("the replacement's context:", context := listed(mesh)[1].get("context", {}))
sys.exit(context.get("origin") == "synthetic")
