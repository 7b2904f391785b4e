"""The administrator means to invite the second node of hill, repeats the first command, and forgets --node. The second machine joins with
--peer for the first. Nobody gave --replace, so the running first node must not be shut out. With `control`, --node is given."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    mesh.invite("hill", node := "hill-2" if CONTROL else "hill")
    done = mesh.try_to_join(node, "--peer-listen", two, "--peer", one, folder="second")
    print("join exits with", done.returncode, done.stdout.split("\n")[0], done.stderr.strip())
    time.sleep(12)
    is_searched = within(5, lambda: mesh.search([1])[2].get(1))
    print("a search gets", mesh.search([1]), "and /healthz of the first node", mesh.health("hill"))
    sys.exit(not is_searched)
