"""CTX-3, CTX-6, and context.md: `lab context --sdrf` corrects a deposit, and "removes a field whose column gives no value".
A sheet is corrected from `synthetic` to `not synthetic`. The command succeeds, and the patient's run stays a synthetic standard."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need

# The control says the same in the other column that gives the origin.
COLUMN, RIGHT = ("origin", "not available") if "control" in sys.argv else ("synthetic peptide", "not synthetic")
with staged("--labs", 1) as mesh:
    sheet, file = mesh.folder / "sdrf.tsv", mesh.folder / "run.mgf"
    write = lambda cell: sheet.write_text(f"characteristics[organism]\tcharacteristics[{COLUMN}]\tcomment[data file]\nhuman\t{cell}\trun.raw\n")
    file.write_text(library([1]))
    write("synthetic")
    mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000")
    need("the sheet makes it synthetic", [row["context"].get("origin") for row in listed(mesh)] == ["synthetic"])
    write(RIGHT)
    done = mesh.run("lab", "context", "--sdrf", sheet, "--lab", "lab-0000")
    print(done.returncode, done.stdout, done.stderr, context := listed(mesh)[0]["context"])
sys.exit(done.returncode == 0 and context.get("origin") == "synthetic")
