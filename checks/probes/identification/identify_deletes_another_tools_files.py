"""G11. GEN-3: "Never lose data that was confirmed as saved, or data that can't be replaced."

`identify -o FOLDER` deletes files that it has never written, and writes none in their place. With `control` it is given a subfolder."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

FILES = {"proteins.tsv": "Accession\tMy notes\nP02768\tchecked by hand\n", "variants.tsv": "CHROM\tPOS\tREF\tALT\n1\t100\tA\tG\n",
         "results.mzid": '<?xml version="1.0"?>\n<MzIdentML id="MS-GF+"/>\n'}

with staged("--labs", 1) as mesh:
    need("a deposit", mesh.deposit(0, library([1]).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    (folder := mesh.folder / "project").mkdir()
    for name, text in {**FILES, "run.mgf": mgf(peptide_number(1), TITLE="a")}.items():
        (folder / name).write_text(text)
    done = mesh.run("identify", folder / "run.mgf", "-o", folder / "new" if "control" in sys.argv else folder)
    print(done.returncode, done.stdout, done.stderr, "deleted:", gone := [name for name in FILES if not (folder / name).exists()])
sys.exit(bool(gone))
