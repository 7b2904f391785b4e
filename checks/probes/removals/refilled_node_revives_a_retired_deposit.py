"""TO3. A file that "has a scan of retired deposit N" gets a question from `deposit`, and needs `--replace=N` or `--revive N` (copies.md; COPY-4).

The administrator retires a deposit of a lab of two, whose nodes both have its file. One node then gets a new disk, and refills from its peer. Once `status`
calls the lab well, a curator sends that node a file with the same 50 scans under other titles. It must be refused, as it is at the peer.

With `control`, the node keeps its disk."""
import shutil
import subprocess
import sys
import time

from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.spectra import mgf, peptide_number
from checks.harness.verdict import need, until

with founded(OperatedMesh) as mesh:
    def deposit(node, title):
        (file := mesh.folder / f"{title}.mgf").write_text("".join(mgf(peptide_number(n), SEQ=peptide_number(n), TITLE=f"{title}-{n}") for n in range(50)))
        done = run("deposit", file, "--url", f"http://{mesh.http[node]}", "--token", mesh.curators[node], binary=mesh.binary, stdin=subprocess.DEVNULL)
        print(f"`deposit {file.name}` at {node} exits with {done.returncode}: {(done.stdout + done.stderr).strip()}")
        return done.returncode == 0

    def is_well():
        return mesh.health("a") == mesh.health("b") == 200 and mesh.run("status").returncode == 0

    mesh.join("hill", "a", "--peer-listen", mesh.at(7600), "--peer", mesh.at(7601))
    mesh.join("hill", "b", "--peer-listen", mesh.at(7601), "--peer", mesh.at(7600))
    until("the lab is well", is_well)
    need("the first deposit", deposit("a", "first"))
    mesh.admin("retire", "hill", 1, "--yes")

    mesh.stop("b")
    if "control" not in sys.argv:
        shutil.rmtree(mesh.folder / "b/data")
    mesh.start("b")
    until("the lab is well again", is_well)
    time.sleep(12)
    need("the peer asks", not deposit("a", "copy"))
    deposit("b", "copy")
    time.sleep(10)
    print(answer := until("a complete answer", lambda: (it := mesh.search([1]))[0] == "complete" and it))
    sys.exit(bool(answer[2][1]))
