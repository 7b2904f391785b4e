"""A lab that has just been founded needs only two of its three nodes. That must end when the directory restarts, perhaps from a backup.

Two nodes take a deposit. The directory goes back to before it, one of the two is down, and the other has lost its disk and its tip.
That one and the third, which starts for the first time, must neither be covered nor give the number away."""
import shutil
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    nodes = first, second, third = [f"hill-{n}" for n in range(3)]
    peers = {node: mesh.new_address() for node in nodes}
    for node in nodes:
        others = [flag for other in nodes if other != node for flag in ("--peer", peers[other])]
        mesh.join("hill", node, "--peer-listen", peers[node], *others, start=False)
    mesh.back_up()
    shutil.copytree(mesh.folder / first, mesh.folder / "as-joined")
    mesh.start(first, second)
    mesh.deposit(first, 1)
    mesh.stop(first, second)
    mesh.restore_directory()
    shutil.rmtree(mesh.folder / first)
    shutil.copytree(mesh.folder / "as-joined", mesh.folder / first)
    mesh.start(first, third)
    goes_on = within(10, lambda: mesh.try_to_deposit(third, 2)[0] in (200, 201) or "hill" in (mesh.search([1])[1].get("covered") or {}))
    print(mesh.search([1]))
    mesh.start(second)
    until("the deposit is back", lambda: goes_on or mesh.search([1])[2] == {1: [("hill", 1)]})
sys.exit(goes_on)
