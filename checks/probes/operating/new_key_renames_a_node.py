"""OPS-4. guide/operating.md, on an expired certificate: "For a lab's node, write a new invitation, with which the lab runs `join` on its old `--dir`".
A lab has the nodes hill and hill-2, and hill-2 gets such an invitation, without `--node`. `join` must refuse it, or the lab must go on taking deposits.
With `control`, the invitation has `--node hill-2`."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    mesh.join("hill", "hill", "--peer-listen", one, "--peer", two)
    mesh.join("hill", "hill-2", "--peer-listen", two, "--peer", one)
    mesh.deposit("hill", 1)
    mesh.invite("hill", name := "hill-2" if "control" in sys.argv[1:] else "hill")
    done = mesh.try_to_join(name, folder="hill-2")
    mesh.restart("hill-2")
    holds = within(8, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    print("holds" if holds else f"join exits with {done.returncode}, and deposits then get {mesh.try_to_deposit('hill', 2)}")
    sys.exit(not holds)
