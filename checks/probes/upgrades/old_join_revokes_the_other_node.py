"""P11 at a lab that still runs 0.3.0 (SPECTRAMESH_OLD). hill-2 is revoked, and is invited again as the guide of 0.3.0 has it, without --node.
Its `join` must not shut out the healthy node hill. With `control`, --node is given."""
import os
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    mesh.join("hill", "hill", "--peer-listen", one, "--peer", two)
    mesh.join("hill", "hill-2", "--peer-listen", two, "--peer", one)
    mesh.deposit("hill", 1)
    mesh.admin("revoke-certificate", "hill-2")
    mesh.invite("hill", node := "hill-2" if CONTROL else "hill")
    mesh.binary = os.environ["SPECTRAMESH_OLD"]
    done = mesh.try_to_join(node, folder="hill-2")
    print("join exits with", done.returncode, done.stdout.strip()[:50], done.stderr.strip())
    is_out = within(12, lambda: "revoked" in str(mesh.at_lab("hill", "/healthz")))
    print("the node hill says", mesh.at_lab("hill", "/healthz"))
    sys.exit(is_out)
