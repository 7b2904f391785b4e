"""A power cut that loses nothing needs no operator, and neither does the loss of one region.

One of two sites has a second leaf, so four of the seven keepers, and no replica. It does not come back from a power cut.
With `control`, it has no second leaf."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    if "control" not in sys.argv:
        mesh.configure("second-leaf-1", "aggregator", listen=mesh.at(7302), parents=[mesh.at(7200), mesh.at(7201)])
        mesh.start("second-leaf-1")
    mesh.deposit("hill", 1)
    time.sleep(4)
    others = [name for name in mesh.running if name in mesh.replicas or not name.endswith("-1")]
    mesh.kill_all()
    mesh.start(*others)
    heals = within(20, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201) and mesh.search([1])[2].get(1))
    print("holds" if heals else f"a search gets {mesh.search([1])[0]}, and a deposit {mesh.try_to_deposit('hill', 2)}")
    sys.exit(not heals)
