"""guide/watching.md: `status` "exits with 2 if any is in trouble".

The replicas restart in turn, 30 times in all. Each time all are healthy again, `status` must blame no gateway, aggregator or lab, since none has a fault.
With `control` no replica restarts."""
import re
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    blamed = []
    for replica in mesh.replicas * 10:
        until("all is well", lambda: mesh.run("status").returncode == 0)
        time.sleep(1)
        if "control" not in sys.argv:
            mesh.restart(replica)
        need("the replicas are healthy", within(40, lambda: all(mesh.health(each) == 200 for each in mesh.replicas), pause=0.02))
        need("status counts the nodes", counts := list(re.finditer(r"\w+: (\d+) of (\d+) well", mesh.run("status").stdout)))
        blamed += [found[0] for found in counts if found[1] != found[2]]
    print("status has said:", blamed or "that all are well")
    sys.exit(bool(blamed))
