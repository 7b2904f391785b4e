"""JN15. MOVE-1: "A lab's new machine confirms no change until every gateway has shut the old one out." REMOVE-1: hits stop within 10 s.

A site with a gateway, its aggregators and a lab's only machine is cut off. A copy of that machine, with the same key, starts at the other site.
Its curator withdraws a deposit there, and blocks bo. 12 s after those are confirmed, the cut-off gateway must not give that deposit.
With `control` the lab moves with `invite --replace` and `join`. It needs root and nftables."""
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.silent_cuts import isolate
from checks.harness.verdict import need, until

isolate()
with founded(TwoSites) as mesh:
    def curate(*words):
        done = mesh.run(*words, "--url", f"http://{mesh.http['new']}", "--token", mesh.curators["hill"], "--retry-for", 10)
        print(words[0], "exits with", done.returncode, done.stderr.strip()[:200])
        return done.returncode == 0

    bo = mesh.admin("add-researcher", "bo")
    mesh.join("hill")
    first = mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1], 1, bo)[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
    copy_folder(mesh.folder / "hill", mesh.folder / "new")
    cut_the_site_off(is_total=False)
    config, mesh.http["new"], mesh.curators["new"] = mesh.folder / "new/node.toml", mesh.new_address(), mesh.curators["hill"]
    config.write_text(config.read_text().replace(f"{mesh.folder}/hill", f"{mesh.folder}/new").replace(mesh.http["hill"], mesh.http["new"]))
    if "control" in sys.argv:
        need("an invitation", mesh.run("admin", "invite", "hill", "--replace").returncode == 0)
        print("`join` exits with", (joined := mesh.try_to_join("hill", folder="new")).returncode, joined.stderr.strip()[:300])
        need("the new machine joins", joined.returncode in (0, 3) or mesh.try_to_join("hill", folder="new").returncode in (0, 3))
    mesh.start("new")
    until("the new machine is searched", lambda: mesh.search([1], 0)[2] == {1: [("hill", 1)]})
    if not curate("withdraw", first["digest"], "--yes"):
        mesh.stop("hill")
        curate("lab", "settle", "--old-machine-is-stopped")
        need("the withdrawal, once the old machine is stopped", curate("withdraw", first["digest"], "--yes"))
    curate("policy", "block", "bo")
    time.sleep(12)
    print("gateway-0:", mesh.search([1], 0), "\ngateway-1:", answer := mesh.search([1], 1), "\nfor bo:", mesh.search([1], 1, bo))
sys.exit(bool(answer[2].get(1)))
