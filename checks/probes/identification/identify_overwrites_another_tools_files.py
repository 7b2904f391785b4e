"""G11. GEN-3: "Never lose data that was confirmed as saved, or data that can't be replaced."

`identify -o FOLDER` overwrites another tool's `peptides.tsv`, a name that the user never gave. With `control` it is given a subfolder."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

NOTES = "Peptide\tMy notes\nAEFVEVTK\tchecked by hand\n"

with staged("--labs", 1) as mesh:
    need("a deposit", mesh.deposit(0, library([1]).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (folder := mesh.folder / "project").mkdir()
    (table := folder / "peptides.tsv").write_text(NOTES)
    (run := folder / "run.mgf").write_text(mgf(peptide_number(1), TITLE="a"))
    done = mesh.run("identify", run, "-o", folder / "new" if "control" in sys.argv else folder)
    need("results, or a refusal that names the file", done.returncode == 0 or table.name in done.stderr)
    print(done.returncode, done.stderr, "overwritten:", is_lost := table.read_text() != NOTES)
sys.exit(is_lost)
