"""directory.md: if "a minority restarts, on any disks", that "needs nothing from you". Replicas with the same log must have the same state.

Under 0.3.0 a lab corrects and withdraws a sealed deposit, and the replicas are then moved to empty disks, one at a time. All skip that withdrawal alike,
and the lab gives it again. The mesh is upgraded, and all replicas agree. One is then replaced on an empty disk, and all must become well.
With the argument `left` the lab has left before the move, and the whole directory stops. With `control` the replicas are not moved."""
import os
import shutil
import sys
import time

from checks.harness.nodes import all_well, directory_metric, health, is_well, leader_of, until_healthy
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import entry
from checks.harness.verdict import need, until, within
from checks.probes.kits.split_kit import correct_and_withdraw, restart_as, seal_a_volume


def replace(node):
    stop(mesh, node)
    shutil.rmtree(node["data_dir"])
    start(mesh, node)


need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 2, binary=OLD) as mesh:
    replicas, nodes = mesh.nodes("directory"), mesh.layout["nodes"]
    seal_a_volume(mesh)
    correct_and_withdraw(mesh, 1)
    until("another withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200)
    if "left" in sys.argv:
        until("the lab leaves", lambda: mesh.at_lab(0, "/v1/membership", method="DELETE")[0] == 200)
        nodes = [node for node in nodes if node["name"] != "lab-0000"]
    for node in [] if "control" in sys.argv else replicas:
        replace(node)
        until_healthy(node)
        time.sleep(2)
    if "left" not in sys.argv:
        restart_as(mesh, mesh.node("lab-0000"), OLD)
    all_well(nodes)
    time.sleep(2)
    upgrade_stopped(mesh)
    time.sleep(5)
    all_well(nodes)
    print("upgraded and well, with the revisions", [directory_metric(node, "revision") for node in replicas], "; status:", mesh.run("status").returncode)
    replace(next(node for node in replicas if node is not leader_of(replicas)))
    time.sleep(5)
    are_well = within(20, lambda: all(map(is_well, replicas)))
    print(*(health(node) for node in replicas), sep="\n")
    print("a deposit is saved within 15 s:", within(15, lambda: mesh.deposit(1, entry("PEPTIDEWWK")) == 201))
sys.exit(not are_well)
