"""P52. SAVE-12: the directory "recovers by itself from a minority of bad disks, and refuses to guess with more".

One bit of a backup's `log` is wrong, and whole records follow it. They put a researcher into a group that the lab blocks. The backup is restored
by the guide, and no command was given after it, so there is none to repeat. With `control`, the backup is sound.
"""

import os
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    token = mesh.admin("add-researcher", "bo")
    time.sleep(3)
    place = (mesh.folder / "directory-0/data/log").stat().st_size + 10
    mesh.deposit("hill", 2)
    mesh.admin("add-to-group", "industry", "bo")
    curator = os.environ | {"SPECTRAMESH_URL": f"http://{mesh.http['hill']}", "SPECTRAMESH_TOKEN": mesh.curators["hill"]}
    until("the group is blocked", lambda: run("policy", "block", "--group", "industry", env=curator).returncode == 0)
    until("bo is declined", lambda: mesh.search([1], token=token)[1].get("missing") == {"hill": "declined"})
    mesh.back_up()
    if "control" not in sys.argv:
        content = bytearray((log := mesh.folder / "backup/directory/log").read_bytes())
        content[place] ^= 1
        log.write_bytes(content)

    mesh.stop(*mesh.replicas)
    for replica in mesh.replicas:
        shutil.rmtree(mesh.folder / replica / "data")
        copy_folder(mesh.folder / "backup/directory", mesh.folder / replica / "data")
    mesh.start(*mesh.replicas)
    gets_hits = within(20, lambda: mesh.search([1], token=token)[2].get(1))
    print("bo's search:", mesh.search([1], token=token), "replicas' /healthz:", [mesh.health(replica) for replica in mesh.replicas])
    sys.exit(bool(gets_hits))
