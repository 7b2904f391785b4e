"""SAVE-7, COVER-3: a lab's node catches up by itself, and the lab takes deposits again once the fault has ended.

The two nodes of a lab with 1,000 deposits have a line of 1 Mbit/s between them. One restarts on its own disk. Within 40 s, each must take a deposit.
With `control`, none restarts."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import all_well, configure, health, setting
from checks.harness.relays import SharedLink
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.spectra import library
from checks.harness.users import at_node
from checks.harness.verdict import need, within

CONTEXT = "".join(f"&{field}={'x' * 110}" for field in ("tissue", "disease", "instrument", "dataset"))

with staged("--labs", 1, "--lab-replicas", 2) as mesh:
    nodes = mesh.nodes("lab")

    def deposit(nth):
        return at_node(mesh, nodes[nth % 2], f"/v1/deposits?name={nth}.mgf{CONTEXT}", library([nth]).encode())

    lines = [SharedLink(setting(node, "peer_listen")) for node in reversed(nodes)]
    stop(mesh, *nodes)
    for node, line in zip(nodes, lines):
        configure(node, "peers", [line.address])
        start(mesh, node)
    all_well(nodes)
    with ThreadPoolExecutor(12) as pool:
        need("the lab is filled", all(status == 201 for status, _ in pool.map(deposit, range(1000))))
    time.sleep(2)
    for line in lines:
        line.rate = 125_000
    need("the line is enough for deposits", deposit(2000)[0] == deposit(2001)[0] == 201)
    if "control" not in sys.argv:
        end_node(nodes[1])
        start(mesh, nodes[1])
    before = sum(line.carried for line in lines)
    works = within(40, lambda: {deposit(3000)[0], deposit(3001)[0]} <= {200, 201})
    print(f"{sum(line.carried for line in lines) - before} bytes have passed")
    print(*(str(deposit(nth))[:200] for nth in (3000, 3001)), *map(health, nodes), sep="\n")
sys.exit(not works)
