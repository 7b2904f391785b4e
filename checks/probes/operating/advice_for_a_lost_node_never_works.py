"""The only machine of hill is gone, and hill-new is invited with --add-node. `join` says to have the lost node revoked, and to ask for another
invitation. After that, it must work. With `control`, the second invitation has --replace."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    mesh.join("hill", start=False)
    mesh.admin("invite", "hill", "--node", "hill-new", "--add-node", "--leaf", mesh.leaves[0])
    need("the advice", "revoke it" in mesh.try_to_join("hill-new").stderr)
    mesh.admin("revoke-certificate", "hill")
    mesh.admin("invite", "hill", "--node", "hill-new", "--replace" if CONTROL else "--add-node", "--leaf", mesh.leaves[0])
    done = mesh.try_to_join("hill-new")
    print("join exits with", done.returncode, done.stderr.strip())
    sys.exit(bool(done.returncode))
