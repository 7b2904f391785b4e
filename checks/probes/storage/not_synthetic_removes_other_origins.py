"""CTX-3, and context.md: "The column `synthetic peptide` removes only the origin `synthetic`."
A sheet that says `not synthetic` also removes `clinical`: from `clinical | synthetic` by `lab context`, and from a replacement, there with no warning.
With `control`, the sheet lacks that column."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import peptide_number
from checks.harness.users import listed
from checks.harness.verdict import need
from checks.probes.kits.table_kit import is_saved, run_of

PEPTIDES = [peptide_number(number) for number in range(3300, 3306)]
RUN, ROWS = run_of(PEPTIDES), [("scan", "peptide", "q-value"), *((scan, it, 0) for scan, it in enumerate(PEPTIDES, 1))]
with staged("--labs", 1) as mesh:
    column, cell = ("age", "40Y") if "control" in sys.argv else ("synthetic peptide", "not synthetic")
    sheet = mesh.folder / "sdrf.tsv"
    sheet.write_text(f"characteristics[organism]\tcharacteristics[{column}]\tcomment[data file]\nnot available\t{cell}\trun.raw\n")
    need("it is saved", is_saved(mesh, RUN, ROWS, "--origin", "clinical | synthetic"))
    need("it is corrected", mesh.run("lab", "context", "--sdrf", sheet, "--lab", "lab-0000").returncode == 0)
    origins = [listed(mesh)[0].get("context", {}).get("origin", "")]
    need("it is set", mesh.run("lab", "context", 1, "--origin", "clinical", "--lab", "lab-0000").returncode == 0)
    need("it is replaced", is_saved(mesh, RUN, ROWS[:-1], "--sdrf", sheet, "--replace=1"))
    origins.append(listed(mesh)[1].get("context", {}).get("origin", ""))
    print("after the correction, and after the replacement:", origins)
sys.exit(any("clinical" not in it for it in origins))
