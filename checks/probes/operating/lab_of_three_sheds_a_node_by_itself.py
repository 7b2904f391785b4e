"""W210. A lab of three becomes one of two, as deposits.md says. The third node cannot vouch without one of the others, so no change may wait for
the curator's word. When the lab then becomes one of one, changes must wait, and go on by themselves once the administrator has revoked both nodes."""
import sys
import time

from checks.harness.curating import command, deposit
from checks.harness.nodes import setting, until_healthy
from checks.harness.scene import reconfigure, staged, stop
from checks.harness.spectra import library
from checks.harness.users import at_node
from checks.harness.verdict import need, within

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    def is_taken(number):
        return at_node(mesh, first, "/v1/deposits", library([number]).encode())[0] in (200, 201)

    first, second, third = mesh.nodes("lab")
    until_healthy(first, second, third)
    need("the run", deposit(mesh, 20, "--disease", "Ebola"))
    time.sleep(3)
    stop(mesh, third)
    for node, other in ((first, second), (second, first)):
        reconfigure(mesh, node, peers=[setting(other, "peer_listen")])
    holds = {"two take changes": within(15, lambda: is_taken(98) and command(mesh, "lab", "context", 1, "--disease", "", "--url", first["status_url"]))}
    stop(mesh, second)
    reconfigure(mesh, first, peers=[])
    holds["one waits"] = not within(5, lambda: is_taken(99))
    for node in (second, third):
        need("a revocation", mesh.run("admin", "revoke-certificate", node["name"]).returncode == 0)
    holds["one goes on"] = within(15, lambda: is_taken(99))
    print(holds)
sys.exit(not all(holds.values()))
