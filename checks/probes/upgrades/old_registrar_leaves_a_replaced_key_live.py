"""P1 again. The registrar still runs 0.3.0 (SPECTRAMESH_OLD). `invite --replace` says that the present key "is revoked when the invitation is used",
and `join` exits with 0. So the replaced machine must not answer a blocked researcher when it wakes. With `control`, the registrar is new."""
import os
import shutil
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    if not CONTROL:
        new, mesh.binary = mesh.binary, os.environ["SPECTRAMESH_OLD"]
        mesh.restart("registrar")
        mesh.binary = new
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    mesh.running["hill"].send_signal(signal.SIGSTOP)
    invited = mesh.run("admin", "invite", "hill", "--replace", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
    print("invite:", invited.stderr.strip())
    if invited.returncode or mesh.try_to_join("hill", folder="new").returncode:
        sys.exit(0)
    shutil.copytree(mesh.folder / "hill/data/log", mesh.folder / "new/data/log")
    mesh.start("new")
    mesh.until_healthy("new")
    block = ["policy", "block", "ada", "--url", f"http://{mesh.http['new']}", "--token", mesh.curators["new"]]
    until("the block is confirmed", lambda: mesh.run(*block).returncode == 0)
    time.sleep(10)
    mesh.running["hill"].send_signal(signal.SIGCONT)
    leak = within(15, lambda: (got := mesh.search([1]))[2].get(1) and got, 0.1)
    print("the blocked researcher gets", leak, "and `status` exits with", mesh.run("status").returncode)
    sys.exit(bool(leak))
