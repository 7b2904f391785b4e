"""UPGRADE-4, SAVE-11. Two labs of 0.3.0 (SPECTRAMESH_OLD) share a machine. At the first start after the upgrade, the link of dale leads to the log
of hill for 3 s. It is mended. hill, whose own link was always right, must start. With `control`, the link is right."""
import os
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    def mount(lab, disk):
        (link := mesh.folder / lab / "data/log").unlink(missing_ok=True)
        link.symlink_to(mesh.folder / f"disk-of-{disk}")

    for lab, number in (("hill", 1), ("dale", 2)):
        mesh.join(lab, start=False)
        (mesh.folder / f"disk-of-{lab}").mkdir()
        (mesh.folder / lab / "data").mkdir()
        mount(lab, lab)
        mesh.start(lab)
        mesh.deposit(lab, number)
    mesh.stop("hill", "dale")
    mesh.upgrade_stopped()
    mesh.until_healthy(*mesh.replicas)
    mount("dale", "dale" if CONTROL else "hill")
    mesh.start("dale")
    time.sleep(3)
    mesh.stop("dale")
    mount("dale", "dale")
    mesh.start("hill", "dale")
    has_stopped = within(5, lambda: mesh.running["hill"].poll() is not None)
    print("hill has stopped:", has_stopped, mesh.log("hill").splitlines()[-1][-350:] * has_stopped)
    print("dale lists", [row["name"] for row in mesh.at_lab("dale", "/v1/deposits")[1].get("deposits", [])])
    sys.exit(has_stopped)
