"""CTX-6, CTX-2: `--sdrf` gives a file its own rows, and a context is saved as its deposit is.

Two studies each have a run `S6`, and each was deposited with its own sheet and its own dataset. The curator runs `lab context --sdrf` with the second sheet,
as the changelog asks. The first study's healthy mouse is then a human with COVID-19, with no warning. With `control`, the first run is `M6`."""
import sys

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until

HEADER = "characteristics[organism]\tcharacteristics[disease]\tcomment[proteomexchange accession number]\tcomment[data file]\n"
STUDIES = [("M6" if "control" in sys.argv else "S6", "Mus musculus\tnormal\tPXD000001"), ("S6", "Homo sapiens\tCOVID-19\tPXD000002")]

with staged("--labs", 1) as mesh:
    for nth, (name, cells) in enumerate(STUDIES):
        (study := mesh.folder / f"study{nth}").mkdir()
        (sheet := study / "sdrf.tsv").write_text(f"{HEADER}{cells}\t{name}.raw\n")
        (run := study / f"{name}.mgf").write_text(library([nth]))
        need("it is saved", mesh.run("deposit", run, "--sdrf", sheet, "--lab", "lab-0000").returncode == 0)
    before = until("it is listed", lambda: listed(mesh))[0]["context"]
    done = mesh.run("lab", "context", "--sdrf", sheet, "--lab", "lab-0000")
    after = until("it is listed", lambda: listed(mesh))[0]["context"]
    print(done.returncode, done.stdout, done.stderr, f"deposit 1 was {before}, and is {after}", sep="\n")
sys.exit(after != before)
