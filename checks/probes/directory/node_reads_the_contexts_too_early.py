"""promises.md: "A search that starts 10 s after a correction is confirmed uses it." "A node first makes sure that it has missed no correction."

A lab of two confirms a correction. The directory and one node go back to a backup, and that node cannot reach its peer. The peer has run throughout,
and gives the correction back within seconds, on a thin line. With `control` the restored node starts only after that."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import all_well, configure, health, paused, setting
from checks.harness.relays import Relay
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.users import at_node, await_count
from checks.harness.verdict import need, until, within
from checks.probes.kits.old_disks import back_up, go_back

FIELDS = "".join(f"&{field}={'x' * 110}" for field in ("disease", "instrument", "dataset"))

with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
    replicas, nodes = mesh.nodes("directory"), mesh.nodes("lab")
    (sound, old), lines = nodes, [Relay(setting(node, "peer_listen")) for node in reversed(nodes)]
    stop(mesh, *nodes)
    for node, line in zip(nodes, lines):
        configure(node, "peers", [line.address])
        start(mesh, node)

    def deposit(nth):
        until("a receipt", lambda: mesh.deposit(0, library([nth]).encode(), f"{nth}.mgf&tissue=urine{FIELDS}") == 201)

    def ask():
        return mesh.search([spectrum_of(peptide_number(1))], deadline_ms=3000, where={"tissue": ["serum"]})

    deposit(1)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(deposit, range(2, 501)))
    await_count(mesh, "lab-0000", 500)
    time.sleep(2)
    with paused(*replicas, old):
        time.sleep(0.3)
        back_up(mesh, [*replicas, old])
    need("the correction is confirmed", at_node(mesh, sound, "/v1/deposits/1/context", b'{"tissue": "serum"}', "PUT")[0] == 200)
    stop(mesh, *replicas, old)
    go_back(mesh, [*replicas, old])
    for line in lines:
        line.shut()
    set_faults(mesh, slow_links([sound], 0.5))
    for node in replicas + [old] * ("control" not in sys.argv):
        start(mesh, node)
    all_well(replicas)
    time.sleep(14)
    if "control" in sys.argv:
        start(mesh, old)
    stop(mesh, sound)
    is_wrong = within(8, lambda: (reply := ask())[0] == 200 and reply[1]["coverage"]["covered"] and not reply[1]["results"][0]["hits"])
    print("the corrected deposit's spectrum, by its new tissue:", ask(), "and the node's /healthz is", health(old))
sys.exit(bool(is_wrong))
