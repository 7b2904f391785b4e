"""A gateway is paused while a lab loses deposits in a restore, and its curator accepts that."""
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, unstaged, until, within


def play(before_it_wakes):
    """Exits with 0 if the gateway then covers the lab as the other one does."""
    sys.excepthook = lambda *error: unstaged(repr(error[1]))
    with founded(OperatedMesh) as mesh:
        withdraw = lambda receipt: until("a withdrawal is confirmed", lambda: mesh.at_lab("hill", f"/v1/files/{receipt['digest']}", method="DELETE")[0] == 200)
        mesh.join("hill")
        first, second = [mesh.deposit("hill", file) for file in (1, 2)]
        withdraw(first)
        time.sleep(2)
        mesh.back_up()
        copy_folder(mesh.folder / "hill/data", mesh.folder / "old")
        mesh.stop(*mesh.replicas, how=signal.SIGKILL)
        mesh.start(*mesh.replicas)
        mesh.until_healthy(*mesh.replicas)
        for file in (3, 4):
            mesh.deposit("hill", file)
        withdraw(second)
        time.sleep(11)
        sleeper = mesh.running["gateway-1"]
        sleeper.send_signal(signal.SIGSTOP)
        mesh.stop("hill")
        shutil.rmtree(mesh.folder / "hill/data")
        copy_folder(mesh.folder / "old", mesh.folder / "hill/data")
        mesh.restore_directory()
        mesh.start("hill")
        until("the lab is damaged", lambda: mesh.search([1])[1].get("missing") == {"hill": "damaged"})
        done = mesh.run("lab", "settle", "--accept-loss", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"])
        need("all is accepted", "up to 4, and the removal of deposit 2" in done.stdout)
        need("a new file gets number 3", mesh.deposit("hill", 5)["deposit"] == 3)
        found = lambda gateway: mesh.search([1, 2, 3, 4, 5], gateway)[1:]
        right = {"covered": {"hill": 3}, "missing": {}, "retired": {"hill": [1]}}, {1: [], 2: [("hill", 2)], 3: [], 4: [], 5: [("hill", 3)]}
        until("the lab goes on", lambda: found(0) == right)
        time.sleep(3)
        before_it_wakes(mesh)
        sleeper.send_signal(signal.SIGCONT)
        is_covered = within(20, lambda: found(1) == right)
        print("the gateway that slept:", found(1))
        sys.exit(not is_covered)
