""""A withdrawal never hits another file." A removal by a bare number is refused where that number may have been given anew (K1, level 16).

The lab and the directory crash just after A's receipt for number 1, and go back to a backup. The gateways have no fault. File B gets number 1.
DELETE of A's number must not erase B. With `control` the crash comes 4 s after the receipt."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import until
from checks.probes.kits.accepting import keep_accepting_losses
from checks.probes.kits.old_disks import forget_tips

for _ in range(3):
    with staged("--labs", 1) as mesh:
        keep_accepting_losses(mesh)
        core = mesh.nodes("directory") + mesh.nodes("lab")
        time.sleep(2)
        for node in core:
            copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])
        until("A is saved", lambda: mesh.deposit(0, library([1]).encode()) == 201)
        time.sleep(4 if "control" in sys.argv else 0.05)
        stop(mesh, *core)
        forget_tips(mesh)
        for node in core:
            shutil.rmtree(node["data_dir"]), copy_folder(mesh.folder / "backup" / node["name"], node["data_dir"])
            start(mesh, node)
        until("B is saved", lambda: mesh.deposit(0, library([2]).encode()) == 201)
        time.sleep(4)
        status = mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0]
        print("DELETE of A's number:", status, "and B, sent again:", mesh.deposit(0, library([2]).encode()))
        if status == 200:
            sys.exit(1)
