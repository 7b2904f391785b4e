"""CHANGELOG, upgrade step 6: "Run `admin raise-level`, and then make a new backup", so that a restore waits for what other nodes remember.

The backup is made as soon as the command has returned. Later a lab is revoked (exit 0), and that backup is restored while the gateways and
aggregators are down. `control` waits 5 s before the backup."""
import os
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

KEEPERS = [f"{role}-{nth}" for role in ("gateway", "regional", "leaf") for nth in (0, 1)]

with founded(OperatedMesh, founder=os.environ["SPECTRAMESH_OLD"]) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(3)
    mesh.admin("raise-level")
    time.sleep(5 if "control" in sys.argv else 0)
    mesh.back_up()
    time.sleep(6)
    mesh.stop("hill")
    mesh.admin("revoke-researcher", "ada")
    mesh.admin("revoke-lab", "hill")
    mesh.stop(*KEEPERS, *mesh.replicas, how=signal.SIGKILL)
    for replica in mesh.replicas:
        shutil.rmtree(mesh.folder / replica / "data")
        copy_folder(mesh.folder / "backup/directory", mesh.folder / replica / "data")
    mesh.start(*mesh.replicas, "hill")
    has_receipt = within(12, lambda: mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    print("the revoked lab got a receipt:", has_receipt)
    sys.exit(has_receipt)
