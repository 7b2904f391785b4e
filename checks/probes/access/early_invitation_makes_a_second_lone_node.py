"""P1 again. The invitations of hill and hill-2 are both written before either is used, and hill-2 joins without --peer. `join` must refuse that,
or each machine takes itself for the whole lab, and a confirmed block does not hold. With `control`, the second is written after hill has joined."""
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    if not CONTROL:
        mesh.invite("hill", "hill-2")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    if CONTROL:
        mesh.invite("hill", "hill-2")
    done = mesh.try_to_join("hill-2")
    print("join exits with", done.returncode, done.stderr.strip()[:120])
    if done.returncode:
        sys.exit(0)
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "hill-2/data/log")
    mesh.start("hill-2")
    mesh.until_healthy("hill-2")
    block = ["policy", "block", "ada", "--url", f"http://{mesh.http['hill-2']}", "--token", mesh.curators["hill-2"]]
    until("the block is confirmed", lambda: mesh.run(*block).returncode == 0)
    leak = within(10, lambda: (got := mesh.search([1]))[2].get(1) and got, 0.1)
    print("the blocked researcher gets", leak, "and `status` exits with", mesh.run("status").returncode)
    sys.exit(bool(leak))
