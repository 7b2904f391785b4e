"""promises.md: "When the mesh as a whole is full, gateways refuse batches at once", and answers are partial only for the first seconds.

N13. The scene of N9 with batches of two spectra: light researchers send twice what the labs' links carry. `control` has the sizes of N9's probe."""
import sys
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, outcomes
from checks.harness.users import fill
from checks.harness.verdict import need

spectra, mbit_per_s = (10, 0.5) if "control" in sys.argv else (2, 0.12)
with staged("--labs", 4, "--network-faults", "--researchers", 18) as mesh:
    mesh.kill(mesh.node("leaf-0-1"))  # The limit is for each connection, so a second leaf would double it.
    fill(mesh)
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], mbit_per_s))
    crowd = Stream(mesh, range(18), {"spectra": queries(spectra)}, rate=49, connections=64)
    time.sleep(36)
    crowd.stop()
seen = outcomes(crowd.outcomes, crowd.began + 20, crowd.began + 35)
print(f"from 20 to 35 s: {dict(seen)}")
need("the links carry some of the batches, and not most", 0.3 < seen["complete"] / seen.total() < 0.8)
sys.exit(seen["partial"] > 0.05 * seen.total())
