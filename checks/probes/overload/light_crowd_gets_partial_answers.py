"""promises.md: "When the mesh as a whole is full, gateways refuse batches at once", and answers are partial only for the first seconds.

N9. Light researchers send nearly twice what the labs' links carry, over a short way. The leaf sheds at first, and must soon need to no more."""
import sys
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, outcomes
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 4, "--network-faults", "--researchers", 18) as mesh:
    mesh.kill(mesh.node("leaf-0-1"))  # The limit is for each connection, so a second leaf would double it.
    fill(mesh)
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 0.5))
    crowd = Stream(mesh, range(18), {"spectra": queries(10)}, rate=49, connections=64)
    time.sleep(36)
    crowd.stop()
seen = outcomes(crowd.outcomes, crowd.began + 10, crowd.began + 35)
print(f"from 10 to 35 s: {dict(seen)}")
need("the links carry some of the batches, and not most", 0.3 < seen["complete"] / seen.total() < 0.8)
sys.exit(seen["partial"] > 0.05 * seen.total())
