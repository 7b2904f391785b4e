"""directory.md: if "a minority restarts, on any disks", that "needs nothing from you". V2 claims that replicas which agree are not put in doubt by a newcomer.

Under 0.3.0 all replicas skip one withdrawal alike, and agree. The mesh is stopped and upgraded, and one follower then restarts with a damaged
snapshot. With the argument `empty` a follower begins the new release on an empty disk instead. With `control` no disk is touched.
All replicas must be well in the end, and a deposit must be saved."""
import os
import shutil
import sys
import time
from pathlib import Path

from checks.harness.nodes import all_well, directory_metric, health, is_well, leader_of, until_healthy
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import entry
from checks.harness.verdict import need, until, within
from checks.probes.kits.split_kit import correct_and_withdraw, seal_a_volume

need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 2, binary=OLD) as mesh:
    replicas = mesh.nodes("directory")
    revisions = lambda: [directory_metric(node, "revision") for node in replicas]
    seal_a_volume(mesh)
    correct_and_withdraw(mesh, 1)
    until("another withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200)
    until("the lab leaves", lambda: mesh.at_lab(0, "/v1/membership", method="DELETE")[0] == 200)
    for node in replicas:
        stop(mesh, node)
        shutil.rmtree(node["data_dir"])
        start(mesh, node)
        until_healthy(node)
        time.sleep(2)
    follower = next(node for node in replicas if node is not leader_of(replicas))
    upgrade_stopped(mesh, lambda: "empty" in sys.argv and shutil.rmtree(follower["data_dir"]))
    for node in replicas:
        until("it is back", lambda node=node: is_well(node) or "state differs" in health(node)[1])
    time.sleep(2)
    if len(sys.argv) == 1:
        all_well(replicas)
        stop(mesh, node := next(node for node in replicas if node is not leader_of(replicas)))
        os.truncate(file := Path(node["data_dir"], "snapshot"), file.stat().st_size // 2)
        start(mesh, node)
    time.sleep(5)
    are_well = within(15, lambda: all(map(is_well, replicas)))
    print(revisions(), *(health(node) for node in replicas), sep="\n")
    print("a deposit is saved within 10 s:", within(10, lambda: mesh.deposit(1, entry("PEPTIDEWWK")) == 201))
sys.exit(not are_well)
