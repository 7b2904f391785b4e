"""BRIEF-2, FRESH-1. One node of two is cut off with a gateway, and moves to a new machine. Its peer must confirm no withdrawal while the old machine
vouches for the deposit at that gateway. Once the cut ends, the lab must go on with nobody's help."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.silent_cuts import isolate, nft
from checks.harness.verdict import need, until, within

isolate()
with founded(TwoSites) as mesh:
    def withdraw():
        return mesh.at_lab("peer", "/v1/deposits/1", method="DELETE")[0] == 200

    def has_hit():
        return mesh.search([1], 1)[2].get(1)

    old, peer, new = (mesh.at(port) for port in (7600, 7601, 7602))
    mesh.join("hill", "hill", "--peer-listen", old, "--peer", peer)
    mesh.join("hill", "peer", "--peer-listen", peer, "--peer", old)
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: has_hit() and mesh.run("status").returncode == 0)

    cut_the_site_off(site_ports=[7600], other_ports=[7601, 7602])
    mesh.invite("hill", replace=True)
    need("the new machine joins", mesh.try_to_join("hill", "--peer-listen", new, "--peer", peer, folder="new").returncode == 3)
    config = mesh.folder / "peer/node.toml"
    config.write_text(config.read_text().replace(old, new))
    mesh.restart("peer")
    mesh.start("new")
    if within(15, withdraw):
        time.sleep(11)
        print("the withdrawal is confirmed, and the cut-off gateway gives", stale := has_hit())
        sys.exit(bool(stale))
    need("the old machine still answers", has_hit())
    nft("flush chain ip cuts out\n")
    sys.exit(not within(40, withdraw))
