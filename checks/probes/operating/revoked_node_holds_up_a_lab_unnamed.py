"""deposits.md: while the others wait for a node that was taken out of `peers`, "`status` shows `handover`". SAVE-7: with one node down, a lab of three
takes deposits.

One node of three dies, and is revoked. Every gateway and both other nodes hear of that. Those two get the address of its successor, which is not set up yet.
Within 30 s the lab must take a deposit, or `status` must name the step that helps. With `control` they keep the dead node's address."""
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

    mesh.stop("c")
    mesh.admin("revoke-certificate", "c")
    time.sleep(6)
    for node in "ab":
        config = mesh.folder / node / "node.toml"
        if "control" not in sys.argv:
            config.write_text(config.read_text().replace(mesh.at(7602), mesh.at(7603)))
        mesh.restart(node)
    has_receipt = within(30, lambda: any(mesh.try_to_deposit(node, 2)[0] in (200, 201) for node in "ab"))
    print("a deposit:", mesh.try_to_deposit("a", 2), "\n/healthz:", text_at(f"http://{mesh.http['a']}/healthz", 3))
    print(status := mesh.run("status", "--lab", "hill").stdout)
sys.exit(not has_receipt and "--old-machine-is-stopped" not in status)
