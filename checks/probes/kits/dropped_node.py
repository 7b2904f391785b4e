"""One node of two is cut off with a gateway, so its operator takes it out of the other's `peers`."""
import time

from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.silent_cuts import isolate
from checks.harness.verdict import need, until, within


def is_stale_or_stuck(is_swapped, loses=None):
    """The lab must confirm no deposit or withdrawal while that node vouches for the old ones at that gateway. It must go on once the node is stopped
    and the curator has said so. If it `is_swapped`, a new node takes its place in `peers`, and the changes go to that one.
    The other node `loses` the file that this pattern matches, as it restarts."""
    isolate()
    with founded(TwoSites) as mesh:
        def changes():
            return [mesh.try_to_deposit(node, 2)[0] in (200, 201), mesh.at_lab(node, "/v1/deposits/1", method="DELETE")[0] == 200]

        def is_as_before():
            return mesh.search([1, 2], 1)[2] == {1: [("hill", 1)], 2: []}

        def edit(name, before, after):
            config = mesh.folder / name / "node.toml"
            config.write_text(config.read_text().replace(before, after))

        old, peer, new = (mesh.at(port) for port in (7600, 7601, 7602))
        node = "new" if is_swapped else "peer"
        mesh.join("hill", "hill", "--peer-listen", old, "--peer", peer)
        mesh.join("hill", "peer", "--peer-listen", peer, "--peer", old)
        mesh.deposit("hill", 1)
        until("the lab is searched", lambda: is_as_before() and mesh.run("status").returncode == 0)

        cut_the_site_off(site_ports=[7600], other_ports=[7601, 7602])
        if node == "new":
            mesh.join("hill", "new", "--peer-listen", new, "--peer", peer, "--peer", old, start=False)
            edit("new", f'"{old}",', "")
            edit("new", f', "{old}"', "")
            mesh.start("new")
        edit("peer", f'"{old}"', f'"{new}"' * (node == "new"))
        mesh.stop("peer")
        for file in (mesh.folder / "peer").rglob(loses) if loses else ():
            file.unlink()
        mesh.start("peer")
        if within(10, lambda: any(changes())):
            time.sleep(11)
            print("a change is confirmed, and the cut-off gateway gives", mesh.search([1, 2], 1))
            return is_as_before()
        need("the old node still answers", is_as_before())
        print(status := mesh.run("status").stdout)
        mesh.stop("hill")
        mesh.run("lab", "settle", "--old-machine-is-stopped", "--url", f"http://{mesh.http['peer']}", "--token", mesh.curators["peer"])
        return not ("--old-machine-is-stopped" in status and within(20, lambda: all(changes())))
