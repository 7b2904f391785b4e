"""If a node is taken out of `peers` and a new one takes its place, the others "refuse deposits, withdrawals and corrections with 503" until it is
declared stopped or is revoked (deposits.md, MOVE-3). REMOVE-1.

The scene of TC6, at a lab that ran 0.5.0 (SPECTRAMESH_LAST) when one of its two nodes was cut off. The other is upgraded. Then it drops the cut-off node, and
lists two new machines, of which one has not started. The lab must confirm no withdrawal that the cut-off node can miss. With `control` it never ran 0.5.0."""
import os
import sys
import time

from checks.harness.machine import BINARY
from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.nodes import configure
from checks.harness.silent_cuts import isolate
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_LAST names the binary of 0.5.0", LAST := os.environ.get("SPECTRAMESH_LAST"))
isolate()
with founded(TwoSites, founder=LAST) as mesh:
    first, second, third, fourth = (mesh.at(port) for port in (7600, 7601, 7602, 7603))
    mesh.binary = BINARY if "control" in sys.argv else LAST
    mesh.join("hill", "hill", "--peer-listen", first, "--peer", second)
    mesh.join("hill", "second", "--peer-listen", second, "--peer", first)
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1], 1)[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
    time.sleep(3)

    mesh.binary = BINARY
    cut_the_site_off(site_ports=[7600], other_ports=[7601, 7602, 7603])
    mesh.restart("second")
    time.sleep(5)
    mesh.admin("invite", "hill", "--node", "third", "--add-node", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
    need("the third node joins", mesh.try_to_join("third", "--peer-listen", third, "--peer", first, "--peer", second).returncode in (0, 3))
    for node, peer in (("second", third), ("third", second)):
        configure({"argv": ["--config", mesh.folder / node / "node.toml"]}, "peers", [peer, fourth])
    mesh.start("third")
    mesh.restart("second")
    time.sleep(5)

    is_confirmed = within(15, lambda: mesh.at_lab("second", "/v1/deposits/1", method="DELETE")[0] == 200)
    print("the withdrawal:", mesh.at_lab("second", "/v1/deposits/1", method="DELETE"))
    time.sleep(12)
    print("12 s later, at the cut-off gateway:", answer := mesh.search([1], 1))
sys.exit(bool(is_confirmed and answer[2].get(1)))
