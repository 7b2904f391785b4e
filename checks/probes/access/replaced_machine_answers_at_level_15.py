"""BRIEF-3, ACCESS-4. operating.md: a replaced machine "cannot come back", or else `join` warns. The mesh runs the new release, still at level 15.

A gateway reaches the directory, but its aggregators and a lab's only machine do not. The lab moves with `invite --replace`, and blocks bo.
If `join` exits with 0, bo must get no hit from the old machine. With `control` the mesh is at the newest level."""
import os
import shutil
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.silent_cuts import isolate, nft
from checks.harness.verdict import need, until

SITE, OTHERS, GATEWAY = 5000, 5001, 5002


class Sites(OperatedMesh):
    def start(self, *names):
        own = os.getegid()
        for name in names:
            os.setegid(GATEWAY if name == "gateway-1" else SITE if name in ("regional-1", "leaf-1", "hill") else OTHERS)
            super().start(name)
        os.setegid(own)


isolate()
with founded(Sites, founder=None if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"]) as mesh:
    bo = mesh.admin("add-researcher", "bo")
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1], 1, bo)[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
    shutil.copytree(mesh.folder / "hill", mesh.folder / "new")
    nft("add table ip cuts\nadd chain ip cuts out { type filter hook output priority 0; }\n"
        f"add rule ip cuts out meta skgid {SITE} tcp dport {{ 7000, 7100-7102, 7200, 7300 }} drop\n"
        f"add rule ip cuts out meta skgid {OTHERS} tcp dport {{ 7201, 7301 }} drop\n"
        f"add rule ip cuts out meta skgid {GATEWAY} tcp dport 7200 drop\n")
    time.sleep(12)
    config, mesh.http["new"] = mesh.folder / "new/node.toml", mesh.new_address()
    config.write_text(config.read_text().replace(f"{mesh.folder}/hill", f"{mesh.folder}/new").replace(mesh.http["hill"], mesh.http["new"]))
    mesh.admin("invite", "hill", "--replace")
    joined = mesh.try_to_join("hill", folder="new")
    need("the new machine joins", joined.returncode in (0, 3))
    mesh.start("new")
    mesh.until_healthy("new")
    blocked = mesh.run("policy", "block", "bo", "--url", f"http://{mesh.http['new']}", "--token", mesh.curators["hill"])
    checked = mesh.run("admin", "check-removals")
    time.sleep(11)
    print("join:", joined.returncode, joined.stderr, "\nblock:", blocked.returncode, blocked.stderr)
    print("check-removals:", checked.returncode, checked.stdout, checked.stderr)
    print("for bo:", answer := mesh.search([1], 1, bo))
    sys.exit(joined.returncode == 0 and bool(answer[2].get(1)))
