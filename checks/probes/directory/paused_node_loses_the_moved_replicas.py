"""O20. TREE-2: "Adding or moving a node needs no edit or restart elsewhere". guide/tree.md: if every replica has moved, a node "asks the registrar".

A lab and a gateway are paused while all replicas move. Both must work again once they go on. With `control`, they are restarted instead."""
import signal
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within
from checks.probes.kits.moved_replicas import move_replicas

NODES = ("hill", "gateway-1")

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    time.sleep(5)
    for node in NODES:
        mesh.running[node].send_signal(signal.SIGSTOP)
    move_replicas(mesh, lambda: all(mesh.health(replica) == 200 for replica in mesh.replicas))
    for node in NODES:
        mesh.restart(node) if "control" in sys.argv else mesh.running[node].send_signal(signal.SIGCONT)
    is_back = within(40, lambda: mesh.health("gateway-1") == 200 and mesh.try_to_deposit("hill", 2)[0] in (200, 201))
    print("a deposit:", mesh.try_to_deposit("hill", 2), "\n/healthz:", {node: mesh.health(node) for node in NODES}, "\ngateway-1:", mesh.search([1], 1))
    sys.exit(not is_back)
