"""A lab is `damaged` "until it has the deposit back or its curator accepts the loss", and "a power cut that loses nothing still heals with no
operator". labs-that-go-back.md: "An acceptance must outlast their restarts, and reach a gateway that was down."

A lone lab goes back with the directory, and loses deposits 2 to 4 and the withdrawal of 2. One gateway is down. The curator accepts the loss, and a new file
gets number 2. The directory restarts on its own disks, and the gateway returns. The lab must stay covered and take deposits.
With `control` the directory does not restart."""
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(2)
    mesh.back_up()
    copy_folder(mesh.folder / "hill/data", mesh.folder / "old")
    second, *_ = [mesh.deposit("hill", file) for file in (2, 3, 4)]
    until("the withdrawal is confirmed", lambda: mesh.at_lab("hill", f"/v1/files/{second['digest']}", method="DELETE")[0] == 200)
    time.sleep(11)
    mesh.stop("gateway-1", "hill")
    shutil.rmtree(mesh.folder / "hill/data")
    copy_folder(mesh.folder / "old", mesh.folder / "hill/data")
    mesh.restore_directory()
    mesh.start("hill")
    until("the lab is damaged", lambda: mesh.search([1])[1].get("missing") == {"hill": "damaged"})
    done = mesh.run("lab", "settle", "--accept-loss", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"])
    need("all is accepted", "up to 4, and the removal of deposit 2" in done.stdout)
    need("a new file gets number 2", mesh.deposit("hill", 5)["deposit"] == 2)
    if "control" not in sys.argv:
        mesh.stop(*mesh.replicas, how=signal.SIGKILL)
        mesh.start(*mesh.replicas)
        mesh.until_healthy(*mesh.replicas)
    time.sleep(6)
    is_well = lambda gateway: mesh.search([5], gateway)[::2] == ("complete", {5: [("hill", 2)]})
    until("the lab goes on", lambda: is_well(0) and mesh.health("hill") == 200)
    mesh.start("gateway-1")
    time.sleep(25)
    status, reply = mesh.try_to_deposit("hill", 6)
    print("25 s after the gateway's return:", [mesh.search([5], it)[1] for it in (0, 1)], "\na deposit gets", status, reply)
    sys.exit(not (is_well(0) and is_well(1) and status == 201))
