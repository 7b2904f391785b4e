"""guide/watching.md: `status --lab` exits "with 2 if they find anything", "Each finding names its node", and once the replicas have
restarted, what "went before is `unheard`".

One of a lab's three nodes dies. The replicas then restart one at a time, as in every upgrade. The node is still certified, dead, and in its peers' files,
so `status --lab` must not call the lab well. With `control`, the replicas do not restart."""
import json
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def findings():
        return json.loads(mesh.run("status", "--lab", "hill", "--json").stdout or "{}").get("findings")

    nodes = {f"hill-{n}": mesh.new_address() for n in range(3)}
    for name, own in nodes.items():
        mesh.join("hill", name, "--peer-listen", own, *[word for other in nodes.values() if other != own for word in ("--peer", other)])
    mesh.deposit("hill-0", 1)
    until("all is well", lambda: findings() == [])
    mesh.stop("hill-2", how=signal.SIGKILL)
    until("the crash is found", lambda: any(finding["node"] == "hill-2" for finding in findings() or []))

    for replica in mesh.replicas if "control" not in sys.argv[1:] else ():
        mesh.restart(replica)
        mesh.until_healthy(replica)
        time.sleep(3)
    time.sleep(15)
    is_told = within(20, lambda: any(word in json.dumps(findings()) for word in ("hill-2", nodes["hill-2"])))
    told = mesh.run("status", "--lab", "hill")
    print(f"hill-2 is dead; status --lab exits {told.returncode}: {told.stdout.splitlines()[0]}")
    sys.exit(not is_told or told.returncode != 2)
