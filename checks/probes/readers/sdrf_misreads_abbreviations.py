"""CTX-6. A pool of a healthy control, `HC`, and a sample without a disease is published as `HC`. And `2026-01-15 to 06-30` is published as January.
With `control`, both are written out."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need

NAME, END = ("healthy control", "2026-06-30") if "control" in sys.argv else ("HC", "06-30")
with staged("--labs", 1) as mesh:
    rows = "".join(f"{disease}\t2026-01-15 to {END}\ta.raw\n" for disease in (NAME, "not available"))
    (sheet := mesh.folder / "sdrf.tsv").write_text("characteristics[disease]\tcharacteristics[collection date]\tcomment[data file]\n" + rows)
    (file := mesh.folder / "a.mgf").write_text(library([1]))
    done = mesh.run("deposit", file, "--sdrf", sheet, "--lab", "lab-0000", "--json")
    print(done.stdout, done.stderr)
    need("it is saved", done.returncode == 0)
sys.exit('"HC"' in done.stdout or '"2026-01"' in done.stdout)
