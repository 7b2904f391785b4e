""""A withdrawal never hits another file." A removal by a bare number is refused where that number may have been given anew (K1, level 16).

File A gets number 1. Every disk goes back to a backup, and file B gets number 1. The curator runs `withdraw 1 --yes` of release 0.3.0, meaning A.
B must stay. With `control` the command is the new one."""
import os
import shutil
import sys
import time

from checks.harness.curating import command
from checks.harness.machine import BINARY
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    nodes = mesh.nodes("directory") + mesh.nodes("lab") + mesh.nodes("gateway")
    time.sleep(2)
    for node in nodes:
        shutil.copytree(node["data_dir"], mesh.folder / "backup" / node["name"])
    until("A is saved", lambda: mesh.deposit(0, library([1]).encode(), "A.mgf") == 201)
    stop(mesh, *nodes)
    for node in nodes:
        shutil.rmtree(node["data_dir"]), shutil.copytree(mesh.folder / "backup" / node["name"], node["data_dir"])
        start(mesh, node)
    until("B is saved", lambda: mesh.deposit(0, library([2]).encode(), "B.mgf") == 201)
    need("the lab knows that the number is in doubt", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 428)
    command(mesh, "withdraw", 1, "--yes", binary=BINARY if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"])
    is_lost = listed(mesh)[0]["withdrawn"]
    print("B is withdrawn:", is_lost, "and sent again it gets", mesh.deposit(0, library([2]).encode(), "B.mgf"))
sys.exit(bool(is_lost))
