"""directory.md, "When the replicas differ": a replica in doubt says so, nobody is told to empty one, and the steps there heal the directory.

A mesh of 0.3.0 is split: a replica skips a withdrawal and leads, so the gateways miss another lab's deposit. A researcher and a gateway are revoked. The mesh
is then upgraded, and healed by the guide.
Every receipt must be searched, and every removal must hold, also meanwhile. That is played twice. The second time, the operator has obeyed 0.3.0 and emptied
a sound replica, so the majority is wrong.
With the argument `control` no replica skips anything, and none may be in doubt."""
import json
import os
import shutil
import sys
import time

from checks.harness.client import call
from checks.harness.folders import copy_folder
from checks.harness.launcher import run
from checks.harness.nodes import all_well, directory_metric, health, is_well, leader_of, paused, until_healthy
from checks.harness.scene import end_node, staged, start, stop, upgrade_stopped
from checks.harness.spectra import entry, query_of
from checks.harness.verdict import need, until, within
from checks.probes.kits.split_kit import correct_and_withdraw, pass_the_lead, restart_as, seal_a_volume

IS_CONTROL = "control" in sys.argv


def search(mesh, gateway, researcher):
    body = json.dumps({"spectra": [query_of("PEPTIDEWWK"), query_of("AEFVEVTK")]}).encode()
    status, answer = call(gateway["status_url"] + "/v1/search", mesh.token(researcher), body)
    if status != 200:
        return status, set()
    return answer["status"], {hit["peptide"] for result in answer["results"] for hit in result["hits"]} & {"PEPTIDEWWK", "AEFVEVTK"}


def split(mesh, is_majority_wrong):
    replicas = mesh.nodes("directory")
    until("a deposit", lambda: mesh.deposit(0, entry("AEFVEVTK")) == 201)
    seal_a_volume(mesh)
    short = next(node for node in replicas if node is not leader_of(replicas))
    if not IS_CONTROL:
        stop(mesh, short)
    correct_and_withdraw(mesh, 1)
    # So that the replica saves a snapshot. Without one, the upgrade replays its log rightly, and nothing is left to heal.
    until("another withdrawal", lambda: mesh.at_lab(0, "/v1/deposits/2", method="DELETE")[0] == 200)
    stop(mesh, mesh.node("lab-0000"), short)
    with paused(*mesh.nodes("gateway")):
        start(mesh, short)
        until_healthy(short)
        former = pass_the_lead(mesh, short)
        until("a receipt", lambda: mesh.deposit(1, entry("PEPTIDEWWK")) == 201)
    if is_majority_wrong:
        shutil.rmtree(former["data_dir"])
    start(mesh, former)
    until_healthy(former)


def is_healed(mesh):
    replicas, (revoked, *gateways) = mesh.nodes("directory"), mesh.nodes("gateway")
    leaks = lambda: search(mesh, revoked, 0)[1] or any(search(mesh, gateway, 1)[0] in ("complete", "partial") for gateway in gateways)
    for command in (["revoke-researcher", "researcher-0001"], ["revoke-certificate", revoked["name"]]):
        until("the revocation", lambda command=command: run("admin", *command, "--mesh", mesh.folder, binary=OLD).returncode == 0)
    until("the revocations hold", lambda: not leaks())
    upgrade_stopped(mesh)
    for node in replicas:
        until("it is back, or says why not", lambda node=node: is_well(node) or "state differs" in health(node)[1])
    time.sleep(3)
    print(*(said := [health(node)[1] for node in replicas]), sep="\n")
    is_told = any("state differs" in text for text in said) and "state differs" in mesh.run("status").stdout
    has_leaked = leaks()

    best = max(replicas, key=lambda node: directory_metric(node, "revision"))
    for node in replicas:
        end_node(node)
    for node in replicas:
        if node is not best:
            shutil.rmtree(node["data_dir"])
            copy_folder(best["data_dir"], node["data_dir"])
    for node in [*replicas, mesh.node("lab-0000")]:
        start(mesh, node)
    has_leaked = has_leaked or within(6, leaks, pause=0.1)
    all_well(replicas)
    for gateway in gateways:
        restart_as(mesh, gateway)
        until("its answers are complete", lambda gateway=gateway: search(mesh, gateway, 0)[0] == "complete")
    found = [search(mesh, gateway, 0)[1] for gateway in gateways]
    print(f"the gateways find {found}; a revoked key has worked: {bool(has_leaked := has_leaked or leaks())}")
    return is_told != IS_CONTROL and not any("empty" in text for text in said) and not has_leaked and all(hits == {"PEPTIDEWWK"} for hits in found)


need("SPECTRAMESH_OLD names the binary of the earlier release", OLD := os.environ.get("SPECTRAMESH_OLD"))
for is_majority_wrong in [False] if IS_CONTROL else [False, True]:
    with staged("--labs", 2, "--gateways-per-region", 4, binary=OLD) as mesh:
        split(mesh, is_majority_wrong)
        if not is_healed(mesh):
            sys.exit(1)
