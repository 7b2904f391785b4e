"""P52 again. SAVE-12: the directory "recovers by itself from a minority of bad disks, and refuses to guess with more".

While one replica is stopped, a researcher is put into a group that the lab blocks. The other two crash, each with one wrong bit in its log, and whole
records after it. All three are started. The researcher must get no hits. With `control`, only one log is damaged."""
import os
import signal
import sys
import time

from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    token = mesh.admin("add-researcher", "bo")
    time.sleep(3)
    place = (mesh.folder / "directory-0/data/log").stat().st_size * 3 // 4
    mesh.stop("directory-2")
    mesh.admin("add-to-group", "industry", "bo")
    curator = os.environ | {"SPECTRAMESH_URL": f"http://{mesh.http['hill']}", "SPECTRAMESH_TOKEN": mesh.curators["hill"]}
    until("the group is blocked", lambda: run("policy", "block", "--group", "industry", env=curator).returncode == 0)
    until("bo is declined", lambda: mesh.search([1], token=token)[1].get("missing") == {"hill": "declined"})
    mesh.stop(*mesh.replicas[:2], how=signal.SIGKILL)
    for replica in mesh.replicas[:1 if "control" in sys.argv else 2]:
        content = bytearray((log := mesh.folder / replica / "data/log").read_bytes())
        content[place] ^= 1
        log.write_bytes(content)
    mesh.start(*mesh.replicas)
    gets_hits = within(20, lambda: mesh.search([1], token=token)[2].get(1))
    print("bo's search:", mesh.search([1], token=token), "replicas' /healthz:", [mesh.health(replica) for replica in mesh.replicas])
    sys.exit(bool(gets_hits))
