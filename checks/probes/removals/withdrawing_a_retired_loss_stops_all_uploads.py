"""TH2. copies.md, of a deposit that "was lost before it was withdrawn": "A plain upload or a library passes". Contract, section 11: ordinary deposits need
nobody.

A lab of one node loses a deposit's file, and the administrator retires it, as deposits.md says. New files are taken. The curator then withdraws that number
too. The lab has lost no hashes, so an unrelated library must still be taken. With `control`, the curator withdraws the lost deposit and nobody retires it.

With `upgraded`, all that happens under the last release, which goes on taking files, and the mesh is then upgraded."""
import os
import sys
from pathlib import Path

from checks.harness.curating import command
from checks.harness.launcher import run
from checks.harness.machine import BINARY
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import library
from checks.harness.users import await_complete, listed
from checks.harness.verdict import need, until

binary = os.environ["SPECTRAMESH_LAST"] if "upgraded" in sys.argv else BINARY

with staged("--labs", 1, binary=binary) as mesh:
    def upload(first):
        def verdict():
            reply = mesh.at_lab(0, f"/v1/deposits?name=run-{first}.mgf", library(range(first, first + 20)).encode())
            return reply if reply[0] not in (0, 503) else None
        print(f"run-{first}.mgf:", reply := until("a verdict", verdict))
        return reply[0] == 201

    (node,) = mesh.nodes("lab")
    need("the first deposit", upload(100))
    digest = listed(mesh)[0]["digest"]
    stop(mesh, node)
    for file in Path(node["data_dir"]).glob("log/*.deposit"):
        file.unlink()
    start(mesh, node)
    until("the loss is known", lambda: any(row.get("restore") for row in listed(mesh)))
    if "control" not in sys.argv:
        need("the retirement", run("admin", "retire", "lab-0000", 1, "--digest", digest, "--yes", "--mesh", mesh.folder, binary=binary).returncode == 0)
        await_complete(mesh)
    need("a new file is taken", upload(200))
    need("the withdrawal", command(mesh, "withdraw", digest, "--yes", binary=binary))
    await_complete(mesh)
    if "upgraded" in sys.argv:
        need("the last release takes a file", upload(500))
        upgrade_stopped(mesh)
        await_complete(mesh)
    (file := mesh.folder / "new.mgf").write_text(library(range(400, 420)))
    taken = [upload(300), command(mesh, "deposit", file)]
sys.exit(not all(taken))
