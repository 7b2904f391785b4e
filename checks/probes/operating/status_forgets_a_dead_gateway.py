"""operating.md says that `spectramesh status` "shows each directory replica, each gateway and aggregator, and each lab, and exits with 2
if any is in trouble". The list of nodes lives in the memory of the replica that last heard each, so after a rolling restart of the replicas,
`status` exits with 0 and calls a mesh healthy in which a gateway, a regional and a leaf are dead. The guide admits that such a node
"disappears from the list"."""
import json, sys, time

from checks.harness.nodes import until_healthy
from checks.harness.scene import crash, staged
from checks.harness.verdict import until

with staged("--labs", 2) as mesh:
    until("the mesh is healthy", lambda: mesh.run("status").returncode == 0)
    dead = [mesh.named(prefix)[-1] for prefix in ("gateway", "regional", "leaf")]
    for node in dead:
        mesh.kill(node)
    until("status notices", lambda: mesh.run("status").returncode == 2)
    print("control: with", [node["name"] for node in dead], "dead, status exits with 2")
    for replica in mesh.nodes("directory"):  # One at a time, as the guide says.
        crash(mesh, replica)
        mesh.restart(replica)
        until_healthy(replica)
        time.sleep(1)
    time.sleep(10)
    done = mesh.run("status", "--json")
    report = json.loads(done.stdout.splitlines()[-1])
    print(f"after a rolling restart of the replicas they are still dead, and status exits with {done.returncode}: healthy is {report['healthy']},",
          "and the nodes are", [node["name"] for node in report["nodes"]])
sys.exit(done.returncode == 0 or not all(f'"{node["name"]}"' in json.dumps(report) for node in dead))
