"""TC6. If a node is taken out of `peers` and a new one takes its place, the others "refuse deposits, withdrawals and corrections with 503" until it is
declared stopped or is revoked (deposits.md, MOVE-3). REMOVE-1.

One node of two is cut off with a gateway. The operator takes it out of the other's `peers`, and lists two new machines there. The second of those
has not started yet. The lab must confirm no withdrawal that the cut-off node can miss.

With `control`, only the one new machine that runs is listed."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.nodes import configure
from checks.harness.silent_cuts import isolate
from checks.harness.verdict import need, until, within

isolate()
with founded(TwoSites) as mesh:
    first, second, third, fourth = (mesh.at(port) for port in (7600, 7601, 7602, 7603))
    mesh.join("hill", "hill", "--peer-listen", first, "--peer", second)
    mesh.join("hill", "second", "--peer-listen", second, "--peer", first)
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1], 1)[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
    time.sleep(3)

    cut_the_site_off(site_ports=[7600], other_ports=[7601, 7602, 7603])
    mesh.admin("invite", "hill", "--node", "third", "--add-node", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
    need("the third node joins", mesh.try_to_join("third", "--peer-listen", third, "--peer", first, "--peer", second).returncode in (0, 3))
    for node, peer in (("second", third), ("third", second)):
        configure({"argv": ["--config", mesh.folder / node / "node.toml"]}, "peers", [peer] if "control" in sys.argv else [peer, fourth])
    mesh.start("third")
    mesh.restart("second")
    time.sleep(5)

    is_confirmed = within(15, lambda: mesh.at_lab("second", "/v1/deposits/1", method="DELETE")[0] == 200)
    print("the withdrawal:", mesh.at_lab("second", "/v1/deposits/1", method="DELETE"))
    time.sleep(12)
    print("12 s later, at the cut-off gateway:", answer := mesh.search([1], 1))
sys.exit(bool(is_confirmed and answer[2].get(1)))
