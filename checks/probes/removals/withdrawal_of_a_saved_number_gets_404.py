"""A fault "may cost time, but never a right answer". "After a restore, labs put back their deposits, numbers, withdrawals and membership."

All nodes are stopped, and only the directory goes back to a backup. The lab's disk is whole. A curator's script repeats DELETE of a number that has a receipt
for as long as it gets 503 or no reply. It must not be told that there is no such deposit. With `control` nothing goes back."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import listed
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    replicas, others = mesh.nodes("directory"), mesh.nodes("lab") + mesh.nodes("gateway")
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    time.sleep(1)
    for node in replicas:
        copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])
    until("a receipt", lambda: mesh.deposit(0, library([2]).encode()) == 201)
    time.sleep(2)
    stop(mesh, *replicas, *others)
    for node in [] if "control" in sys.argv else replicas:
        shutil.rmtree(node["data_dir"]), copy_folder(mesh.folder / "backup" / node["name"], node["data_dir"])
    for node in replicas + others:
        start(mesh, node)
    reply = within(40, lambda: (it := mesh.at_lab(0, "/v1/deposits/2", method="DELETE"))[0] not in (0, 503) and it, pause=0.2)
    need("a verdict", reply)
    time.sleep(5)
    print("DELETE of deposit 2:", reply, "\nlater the lab lists:", [(row["deposit"], row["withdrawn"]) for row in listed(mesh)])
sys.exit(reply[0] == 404)
