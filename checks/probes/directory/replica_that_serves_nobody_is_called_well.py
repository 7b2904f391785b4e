"""watching.md: `/healthz` answers 503 with the reason. A restarted directory serves nobody until half of its keepers have reached it."""
import sys

from checks.harness.nodes import all_well, directory_metric, health, is_well
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import until, within

with staged("--labs", 1) as mesh:
    replicas, keepers = mesh.nodes("directory"), mesh.nodes("gateway") + mesh.nodes("aggregator")
    stop(mesh, *replicas, *keepers)
    for node in replicas:
        start(mesh, node)
    until("they have a leader", lambda: any(health(node)[0] and directory_metric(node, "leading") for node in replicas))
    is_called_well = within(4, lambda: any(map(is_well, replicas)))
    print(reasons := [health(node)[1] for node in replicas])
    for node in keepers:
        start(mesh, node)
    all_well(replicas)
sys.exit(is_called_well or not all("--without-keepers" in it for it in reasons))
