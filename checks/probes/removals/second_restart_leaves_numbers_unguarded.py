"""U93. REMOVE-5, a gap in Q11's fix. The lab, directory and gateways go back to a backup of level 15 while the aggregators are down. B gets A's number.
The replicas restart once more, and the aggregators return and give level 16 back. DELETE of A's number must not erase B. `control` has no second restart."""
import os
import shutil
import sys
import time

from checks.harness.machine import BINARY
from checks.harness.nodes import metric, until_healthy
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import until

with staged("--labs", 1, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    replicas, gateways, labs, aggregators = map(mesh.nodes, ("directory", "gateway", "lab", "aggregator"))
    going_back = replicas + gateways + labs
    for node in replicas + aggregators + gateways + labs:
        end_node(node)
        node["argv"][0] = BINARY
        start(mesh, node), until_healthy(node), time.sleep(1.5)
    for node in going_back:
        shutil.copytree(node["data_dir"], mesh.folder / "backup" / node["name"])
    until("the level rises", lambda: mesh.run("admin", "raise-level").returncode == 0 or mesh.run("admin", "raise-level", "--yes").returncode == 0)
    time.sleep(3)
    until("A is saved", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    stop(mesh, *going_back, *aggregators)
    for node in going_back:
        shutil.rmtree(node["data_dir"]), shutil.copytree(mesh.folder / "backup" / node["name"], node["data_dir"])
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
