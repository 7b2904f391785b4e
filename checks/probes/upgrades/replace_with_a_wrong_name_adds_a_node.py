"""ACCESS-4, P1. `invite hill --node hill-new --replace` names the new machine, and not the node that it replaces.
Either is refused, or the replaced machine must not answer a blocked researcher. `control`: `--node hill`."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.probes.kits.second_machine import leaks_after_a_block_at

node = "hill" if "control" in sys.argv[1:] else "hill-new"
with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill")
    flags = ["--replace"] * ("--replace" in mesh.admin("invite", "--help"))
    done = mesh.run("admin", "invite", "hill", "--node", node, "--leaf", mesh.leaves[0], *flags)
    print("invite:", done.returncode, done.stderr.strip())
    if done.returncode or mesh.try_to_join(node, folder="new").returncode:
        sys.exit(0)
    mesh.start("new")
    sys.exit(leaks_after_a_block_at(mesh, "new", "hill"))
