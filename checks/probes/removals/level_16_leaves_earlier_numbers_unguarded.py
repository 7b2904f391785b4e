""""A withdrawal never hits another file."
"At level 16, a number needs its digest if it was given after the lab, the directory and all gateways were down together."

A mesh of 0.3.0 is upgraded, and its level raised. A gets number 1. The lab, the directory and the gateways go back, and B gets number 1. DELETE of A's number
must not erase B. The backup is from just before the level rose. With `old_lab` it is from after that, and the lab stays on 0.3.0. `control` has neither."""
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
    replicas, gateways, labs = map(mesh.nodes, ("directory", "gateway", "lab"))
    going_back = replicas + gateways + labs
    for node in replicas + mesh.nodes("aggregator") + gateways + labs * ("old_lab" not in sys.argv):
        end_node(node)
        node["argv"][0] = BINARY
        start(mesh, node), until_healthy(node), time.sleep(2)

    def back_up():
        for node in going_back:
            shutil.copytree(node["data_dir"], mesh.folder / "backup" / node["name"])

    sys.argv[1:] or back_up()
    until("the level rises", lambda: mesh.run("admin", "raise-level").returncode == 0 or mesh.run("admin", "raise-level", "--yes").returncode == 0)
    time.sleep(4)
    sys.argv[1:] and back_up()
    until("A is saved", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    stop(mesh, *going_back)
    for node in going_back:
        shutil.rmtree(node["data_dir"]), shutil.copytree(mesh.folder / "backup" / node["name"], node["data_dir"])
        start(mesh, node)
    until("all are at level 16", lambda: all(metric(node, "level") >= 16 for node in going_back))
    until("B is saved", lambda: mesh.deposit(0, library([2]).encode()) == 201)
    status = mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0]
    print("DELETE of A's number:", status, "and B, sent again:", mesh.deposit(0, library([2]).encode()))
sys.exit(status == 200)
