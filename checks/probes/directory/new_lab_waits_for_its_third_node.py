"""The loss of one node of three needs no operator. deposits.md: a lab of three needs two nodes to take a deposit, and all three only "if a node has restarted
together with the directory".

Three nodes join as a new lab, and the third machine fails before its node has started. Nothing is restarted or restored. The other two must take a deposit,
and be covered. With `control` the third node runs for a moment before it is killed."""
import signal
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import unstaged, within

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    nodes = first, _, third = [f"hill-{n}" for n in range(3)]
    peers = {node: mesh.new_address() for node in nodes}
    for node in nodes:
        others = [flag for other in nodes if other != node for flag in ("--peer", peers[other])]
        mesh.join("hill", node, "--peer-listen", peers[node], *others, start=CONTROL or node != third)
    if CONTROL:
        mesh.until_healthy(*nodes)
        mesh.stop(third, how=signal.SIGKILL)
    works = within(30, lambda: mesh.try_to_deposit(first, 1)[0] in (200, 201) and mesh.search([1])[::2] == ("complete", {1: [("hill", 1)]}))
    print(mesh.try_to_deposit(first, 1), mesh.search([1]))
sys.exit(not works)
