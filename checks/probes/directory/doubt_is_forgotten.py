"""directory.md, "When the replicas differ": a replica serves only "if a majority has its state, and no other has more changes". Any other "answers nothing".

Two followers of 0.3.0 are replaced, and both skip a withdrawal, and then a confirmed `revoke-researcher`. After the upgrade all three are rightly in doubt.
One of the two restarts while its link to the sound one is cut. Both must stay in doubt, and a gateway that was down during the revocation must refuse the
token. With the argument `control` none restarts."""
import json
import os
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off, set_faults
from checks.harness.launcher import run
from checks.harness.nodes import directory_metric, health, is_well, leader_of, until_healthy
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import query_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.split_kit import correct_and_withdraw, restart_as, seal_a_volume


def accepted():
    body = json.dumps({"spectra": [query_of("PEPTIDEWWK")]}).encode()
    return [nth for nth in REVOKED if call(gateway["status_url"] + "/v1/search", mesh.token(nth), body)[0] == 200]


REVOKED = range(1, 12)
need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 2, "--researchers", 12, "--network-faults", binary=OLD) as mesh:
    replicas, gateway = mesh.nodes("directory"), mesh.nodes("gateway")[0]
    seal_a_volume(mesh)
    correct_and_withdraw(mesh, 1)
    until("another withdrawal, which brings a snapshot", lambda: mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200)
    stop(mesh, mesh.node("lab-0000"), gateway)
    sound = leader_of(replicas)
    for node in (wrong := [node for node in replicas if node is not sound]):
        stop(mesh, node)
        shutil.rmtree(node["data_dir"])
        start(mesh, node)
        until_healthy(node)
        time.sleep(2)
    need("the leader is the same", leader_of(replicas) is sound)
    for nth in REVOKED:
        until("a revocation", lambda nth=nth: run("admin", "revoke-researcher", f"researcher-{nth:04}", "--mesh", mesh.folder, binary=OLD).returncode == 0)
    time.sleep(2)
    upgrade_stopped(mesh)
    until("all are in doubt", lambda: all("state differs" in health(node)[1] for node in replicas))
    print("all three are in doubt, with the revisions", [directory_metric(node, "revision") for node in [sound, *wrong]])

    if "control" not in sys.argv:
        for follower in 2 * wrong:  # No metric names a leader that is in doubt, and the restarted replica must reach the leader.
            cut_off(mesh, [follower], [sound])
            restart_as(mesh, follower)
            if within(12, lambda follower=follower: is_well(follower)):
                break
            set_faults(mesh)
            until("it is back", lambda follower=follower: "state differs" in health(follower)[1])
            restart_as(mesh, sound)
            until("it is back", lambda: "state differs" in health(sound)[1])
    time.sleep(8)
    well = [node["name"] for node in wrong if is_well(node)]
    print(f"of the two that lack changes, {well} answer 200; `status` names a difference: {'differs' in mesh.run('status').stdout}")
    restart_as(mesh, gateway)
    time.sleep(12)
    print("12 s after its start, the gateway takes the revoked tokens of researchers", tokens := accepted())
sys.exit(bool(well or tokens))
