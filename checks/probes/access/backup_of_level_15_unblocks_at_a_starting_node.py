"""ACCESS-6, access.md: from level 16, "A node that starts without a change that was once saved answers nobody."

The scene of S43, but the directory's backup is of level 15. The mesh is stopped and upgraded, which raises the level, and a lab of two confirms a
block. The directory and one node go back.
That node cannot reach its peer, which is back 5 s later, as are the gateways and aggregators. With `control` the level is raised before the backup."""
import os
import shutil
import signal
import sys
import time

from checks.harness.nodes import all_well, config_path, configure, health, metric, paused, setting
from checks.harness.relays import Relay
from checks.harness.scene import staged, start, stop, upgrade_stopped
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node, await_count
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1, "--lab-replicas", 2, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    def raise_level():
        upgrade_stopped(mesh)
        until("all are at level 16", lambda: all(metric(node, "level") >= 16 for node in replicas + nodes))
        time.sleep(3)

    replicas, nodes = mesh.nodes("directory"), mesh.nodes("lab")
    (sound, old), lines = nodes, [Relay(setting(node, "peer_listen")) for node in reversed(nodes)]
    stop(mesh, *nodes)
    for node, line in zip(nodes, lines):
        configure(node, "peers", [line.address])
        start(mesh, node)
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode(), "a.mgf") == 201)
    await_count(mesh, "lab-0000", 1)
    need("a first policy", at_node(mesh, sound, "/v1/policy", b'{"daily_budget": 5000}', "PATCH")[0] == 200)
    if "control" in sys.argv:
        raise_level()
    policy = config_path(old).with_name("policy.toml")
    with paused(*replicas, old):
        back_up(mesh, [*replicas, old])
        shutil.copy(policy, mesh.folder / "backup")
    if "control" not in sys.argv:
        raise_level()
    all_well(nodes)
    status, reply = at_node(mesh, sound, "/v1/policy", b'{"researchers": {"researcher-0000": "blocked"}}', "PATCH")
    need("the block is confirmed", status == 200 and not reply.get("unrecorded"))
    others = mesh.nodes("gateway") + mesh.nodes("aggregator")
    stop(mesh, *replicas, old, *others)
    go_back(mesh, [*replicas, old])
    shutil.copy(mesh.folder / "backup/policy.toml", policy)
    for line in lines:
        line.shut()
    os.kill(sound["pid"], signal.SIGSTOP)
    for node in replicas + [old]:
        start(mesh, node)
    time.sleep(5)
    os.kill(sound["pid"], signal.SIGCONT)
    time.sleep(4)
    for node in others:
        start(mesh, node)
    all_well(replicas)
    time.sleep(8)
    print("levels:", [metric(node, "level") for node in replicas + nodes])
    stop(mesh, sound)

    def ask():
        return mesh.search([spectrum_of(peptide_number(1))], deadline_ms=3000)

    has_leaked = within(8, lambda: (reply := ask())[0] == 200 and reply[1]["results"][0]["hits"])
    print("the blocked researcher gets", ask(), "and the node's /healthz is", health(old))
sys.exit(bool(has_leaked))
