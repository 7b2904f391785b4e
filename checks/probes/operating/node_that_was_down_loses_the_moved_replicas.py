"""guide/tree.md: "a change of the tree needs no edit or restart of any other node".

A lab is down while all replicas move. Its leaves and the registrar stay where they were. It must take a deposit again. With `control` it runs meanwhile."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within
from checks.probes.kits.moved_replicas import move_replicas

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    if "control" not in sys.argv:
        mesh.stop("hill")
    move_replicas(mesh, lambda: all(mesh.health(replica) == 200 for replica in mesh.replicas))
    mesh.stop(*mesh.running.keys() & {"hill"})
    mesh.start("hill")
    is_back = within(40, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    print("it takes a deposit" if is_back else f"it takes no deposit: {mesh.log('hill')[-400:]}")
    sys.exit(not is_back)
