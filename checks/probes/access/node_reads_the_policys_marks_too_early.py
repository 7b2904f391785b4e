"""access.md: "A node that starts without a change that was once saved answers nobody."

A lab of two confirms a block (200). One node goes back to a backup, is cut off from its peer, and starts while the directory is being restored.
The peer gives the directory its note of the block again, and later stops. With `control` the node starts 8 s after the restore."""
import shutil
import sys
import time

from checks.harness.nodes import all_well, config_path, configure, health, paused, setting
from checks.harness.relays import Relay
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node, await_count
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    replicas, nodes = mesh.nodes("directory"), mesh.nodes("lab")
    (sound, old), lines = nodes, [Relay(setting(node, "peer_listen")) for node in reversed(nodes)]
    stop(mesh, *nodes)
    for node, line in zip(nodes, lines):
        configure(node, "peers", [line.address])
        start(mesh, node)
    until("a receipt", lambda: mesh.deposit(0, library([1]).encode(), "a.mgf") == 201)
    await_count(mesh, "lab-0000", 1)
    need("a first policy", at_node(mesh, sound, "/v1/policy", b'{"daily_budget": 5000}', "PATCH")[0] == 200)
    policy = config_path(old).with_name("policy.toml")
    with paused(*replicas, old):
        back_up(mesh, [*replicas, old])
        shutil.copy(policy, mesh.folder / "backup")
    status, reply = at_node(mesh, sound, "/v1/policy", b'{"researchers": {"researcher-0000": "blocked"}}', "PATCH")
    need("the block is confirmed", status == 200 and not reply.get("unrecorded"))
    stop(mesh, *replicas, old)
    go_back(mesh, [*replicas, old])
    shutil.copy(mesh.folder / "backup/policy.toml", policy)
    for line in lines:
        line.shut()
    for node in replicas + [old] * ("control" not in sys.argv):
        start(mesh, node)
    all_well(replicas)
    time.sleep(8)
    if "control" in sys.argv:
        start(mesh, old)
    stop(mesh, sound)

    def ask():
        return mesh.search([spectrum_of(peptide_number(1))], deadline_ms=3000)

    has_leaked = within(8, lambda: (reply := ask())[0] == 200 and reply[1]["results"][0]["hits"])
    print("the blocked researcher gets", ask(), "and the node's /healthz is", health(old))
sys.exit(bool(has_leaked))
