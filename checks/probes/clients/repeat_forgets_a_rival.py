"""GEN-1, IDENT-4. What the fix of U43 left. One lab has the match of each spectrum, and a second a rival that rules it out. A third is down, so
`identify --require-complete` advises the same command. In the repeat the third is back, and the rival's lab is down. The new answers replace the old ones,
and matches that the run knew to be ambiguous are identified. With `control`, the rival's lab stays up."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged, stop
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need


def identify():
    done = mesh.run("identify", "run.mgf", "-o", "out", "--require-complete", "--time-limit", 1, "--json")
    print("exit", done.returncode, done.stderr, json.loads(done.stdout)["identified_spectra"], "are identified")
    return done.returncode, json.loads(done.stdout)["identified_spectra"]


def blurred(peptide, **fields):
    """Without the ions of the first three bonds, so that any order of the first four residues fits."""
    other = set(line.split()[0] for line in mgf(rival(peptide), **fields).splitlines())
    return "".join(line for line in mgf(peptide, **fields).splitlines(True) if not line[0].isdigit() or line.split()[0] in other)


rival = lambda peptide: peptide[3::-1] + peptide[4:]
peptides = [it for it in map(peptide_number, range(300)) if len(set(it[:4])) == 4][:200]
with staged("--labs", 3) as mesh, contextlib.chdir(mesh.folder):
    texts = ["".join(blurred(it, SEQ=it) for it in peptides), "".join(blurred(it, SEQ=rival(it)) for it in peptides), library(range(1000, 2000))]
    for lab, text in enumerate(texts):
        need("a library is saved", mesh.deposit(lab, text.encode()) == 201)
        await_count(mesh, f"lab-000{lab}", 1)
    Path("run.mgf").write_text("".join(blurred(it, TITLE=it) for it in peptides))
    stop(mesh, mesh.node("lab-0002"))
    need("the first try lacks a lab, and identifies none", identify() == (3, 0))
    mesh.restart(mesh.node("lab-0002"))
    await_count(mesh, "lab-0002", 1)
    need("the lab is back", mesh.run("search", "run.mgf", "--require-complete").returncode == 0)
    if "control" not in sys.argv:
        stop(mesh, mesh.node("lab-0001"))
    _, identified = identify()
sys.exit(identified > 0)
