"""deposits.md: after an upgrade, `status` names the deposits that may have been misread, until each has been sent again with `--replace`.
0.3.0 saves two libraries, and misreads the first. Sending them again must replace only that one, double neither, and end the warning."""
import os
import sys
import tempfile

from checks.harness.scene import raise_level, staged
from checks.harness.spectra import PROTON, RESIDUES, WATER, library
from checks.harness.users import await_count, listed
from checks.harness.verdict import need, until

MZ = (sum(RESIDUES[it] for it in "MDEFTYK") + WATER + 58.00548) / 2 + PROTON
FILES = [f"BEGIN IONS\nPEPMASS={MZ}\nCHARGE=2+\nSEQ=M[+58.00548]DEFTYK\n200.1 5\nEND IONS\n", library([1])]
with tempfile.TemporaryDirectory() as folder:
    with staged("--labs", 1, folder=folder, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
        need("both are saved", [mesh.deposit(0, text.encode()) for text in FILES] == [201, 201])
    with staged(folder=folder) as mesh:
        raise_level(mesh)
        await_count(mesh, "lab-0000", 2)
        if not all(row["earlier_revision"] for row in listed(mesh)):
            sys.exit(1)
        for text, named in zip(FILES, ["(1, 2)", "(2)"], strict=True):
            until(f"status names {named}", lambda named=named: named in mesh.run("status").stdout)
            (file := mesh.folder / "library.mgf").write_text(text)
            for flags in [], ["--replace"]:
                need("it is taken", mesh.run("deposit", file, *flags, "--lab", "lab-0000").returncode == 0)
        until("the warning ends", lambda: "misread" not in mesh.run("status").stdout)
        print(rows := [(row["revision"], row["withdrawn"]) for row in listed(mesh)])
sys.exit(rows != [(3, True), (3, False), (5, False)])
