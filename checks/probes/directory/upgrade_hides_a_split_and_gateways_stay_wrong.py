"""BRIEF-2: a covered lab includes its deposits.

A follower of 0.3.0 has skipped one withdrawal, and no answer has been wrong yet. When the leader is stopped,
that follower leads, and another lab deposits while the gateways are paused. The upgrade of the stopped mesh replays the follower's log rightly, so no
replica is in doubt.
Once every node is upgraded, either every gateway finds the deposit, or the operator is told to heal the mesh.
With the argument `control` the follower misses nothing."""
import json
import os
import sys
import time

from checks.harness.client import call
from checks.harness.nodes import all_well, health, is_well, leader_of, paused, until_healthy
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import entry, query_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.split_kit import correct_and_withdraw, pass_the_lead, seal_a_volume


def finds(gateway):
    ask = lambda: call(gateway["status_url"] + "/v1/search", mesh.token(0), json.dumps({"spectra": [query_of("PEPTIDEWWK")]}).encode())
    answer = until("a complete answer", lambda: (reply := ask())[0] == 200 and reply[1]["status"] == "complete" and reply[1])
    hits = [hit["peptide"] for hit in answer["results"][0]["hits"]]
    print(f"  {gateway['name']}: complete, covers {answer['coverage']['covered']}, finds {hits}")
    return "PEPTIDEWWK" in hits


need("SPECTRAMESH_OLD names the binary of 0.3.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 2, "--gateways-per-region", 4, binary=OLD) as mesh:
    replicas, gateways = mesh.nodes("directory"), mesh.nodes("gateway")
    seal_a_volume(mesh)
    until("a deposit", lambda: mesh.deposit(1, entry("AEFVEVTK")) == 201)
    short = next(node for node in replicas if node is not leader_of(replicas))
    if "control" not in sys.argv:
        stop(mesh, short)
    correct_and_withdraw(mesh, 1)
    stop(mesh, mesh.node("lab-0000"), short)
    start(mesh, short)
    until_healthy(short)
    time.sleep(2)
    with paused(*gateways):
        former = pass_the_lead(mesh, short)
        until("a receipt", lambda: mesh.deposit(1, entry("PEPTIDEWWK")) == 201)
    time.sleep(3)
    upgrade_stopped(mesh)
    start(mesh, former), start(mesh, mesh.node("lab-0000"))
    within(30, lambda: all(map(is_well, replicas)))
    time.sleep(2)
    if any("differs" in health(one)[1] for one in replicas):
        print("the operator is told to heal the mesh")
        sys.exit("control" in sys.argv)
    all_well(mesh.layout["nodes"])
    time.sleep(11)
    print("every node is upgraded and well, and `status` exits with", mesh.run("status").returncode)
    found = [finds(gateway) for gateway in gateways]
sys.exit(not all(found))
