"""U93. REMOVE-5, and Q11. The lab, directory and gateways go back to a backup of level 15 while the aggregators are down. B gets A's number.
The replicas restart once more, and the aggregators return. DELETE of A's number must not erase B. `control` has no second restart."""
import os
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.nodes import metric
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import library
from checks.harness.verdict import until
from checks.probes.kits.old_disks import forget_tips

with staged("--labs", 1, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    replicas, gateways, labs, aggregators = map(mesh.nodes, ("directory", "gateway", "lab", "aggregator"))
    going_back = replicas + gateways + labs
    time.sleep(2)
    for node in going_back:
        copy_folder(node["data_dir"], mesh.folder / "backup" / node["name"])
    upgrade_stopped(mesh)
    time.sleep(3)
    until("A is saved", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    stop(mesh, *going_back, *aggregators)
    forget_tips(mesh)
    for node in going_back:
        shutil.rmtree(node["data_dir"]), copy_folder(mesh.folder / "backup" / node["name"], node["data_dir"])
        start(mesh, node)
    until("B is saved", lambda: mesh.deposit(0, library([2]).encode()) == 201)
    if "control" not in sys.argv:
        stop(mesh, *replicas)
        for node in replicas:
            start(mesh, node)
    until("C is saved", lambda: mesh.deposit(0, library([3]).encode()) == 201)
    for node in aggregators:
        start(mesh, node)
    until("all are at level 16", lambda: all(metric(node, "level") >= 16 for node in going_back))
    time.sleep(2)
    print("DELETE of A's number:", status := mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0])
sys.exit(status == 200)
