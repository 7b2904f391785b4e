"""Contract, section 11: "Ordinary deposits, searches and withdrawals in a mesh with no fault still need nobody." SAVE-7.
deposits.md: each node needs "a `peer_listen` address, and all the others' addresses in `peers`".

A lab of three is stopped, and all its nodes get another port for their peers, as when a site's network changes. The machines, keys and disks are the same,
and every node lists both others. The lab must take a deposit within 30 s. With `control` the third node keeps its port."""
import sys
import time

from checks.harness.client import text_at
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    ports = {"a": 7600, "b": 7601, "c": 7602}
    for node, own in ports.items():
        mesh.join("hill", node, "--peer-listen", mesh.at(own), *[word for port in ports.values() if port != own for word in ("--peer", mesh.at(port))])
    mesh.deposit("a", 1)
    until("the lab is well", lambda: mesh.search([1])[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
    time.sleep(5)

    mesh.stop(*ports)
    for node in ports:
        config = mesh.folder / node / "node.toml"
        for port in list(ports.values())[:2 if "control" in sys.argv else 3]:
            config.write_text(config.read_text().replace(mesh.at(port), mesh.at(port + 100)))
    mesh.start(*ports)
    has_receipt = within(30, lambda: any(mesh.try_to_deposit(node, 2)[0] in (200, 201) for node in ports))
    print("a deposit:", mesh.try_to_deposit("a", 2), "\na search:", mesh.search([1]), "\n/healthz:", text_at(f"http://{mesh.http['a']}/healthz", 3))
    print(mesh.run("status", "--lab", "hill").stdout)
sys.exit(not has_receipt)
