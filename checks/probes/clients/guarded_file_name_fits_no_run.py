"""IDENT-3: "The tables can be deposited." W3's page: "`deposit --identifications` works as before".
`identify` of `+IFN.mgf` and `-IFN.mgf` writes `'+IFN.mgf` into the column `file` of psms.tsv, and `deposit` does not take that apostrophe off.
With `control`, the files are called `with_IFN.mgf` and `no_IFN.mgf`."""
import contextlib
import json
import sys
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import library, mgf, peptide_number
from checks.harness.users import await_count
from checks.harness.verdict import need

names = ["with_IFN.mgf", "no_IFN.mgf"] if "control" in sys.argv else ["+IFN.mgf", "./-IFN.mgf"]
with staged("--labs", 2) as mesh, contextlib.chdir(mesh.folder):
    need("the library is saved", mesh.deposit(0, library(range(400)).encode()) == 201)
    await_count(mesh, "lab-0000", 1)
    for name, first in zip(names, (0, 200)):
        Path(name).write_text("".join(mgf(peptide_number(first + n), TITLE=f"spectrum {n}") for n in range(200)))
    need("the runs are identified", mesh.run("identify", *names, "-o", "out").returncode == 0)
    done = mesh.run("deposit", names[0], "--identifications", "out/psms.tsv", "--lab", "lab-0001", "--json")
    print(done.returncode, done.stdout, done.stderr)
sys.exit(done.returncode != 0 or json.loads(done.stdout.splitlines()[-1])["spectra"] != 200)
