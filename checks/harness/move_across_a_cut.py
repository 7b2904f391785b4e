"""A site with a gateway, its aggregators and a lab's only machine is cut off from the directory and the other site. The lab moves to a new machine
as operating.md says, with `invite --replace`. There its curator tries to deposit, to withdraw a deposit and to block bo."""

import os
import time
from collections.abc import Sequence

from .folders import copy_folder
from .manual_mesh import founded
from .operated_mesh import OperatedMesh
from .silent_cuts import isolate, nft
from .verdict import need, until

SITE, OTHERS = 5000, 5001


class TwoSites(OperatedMesh):
    def start(self, *names: str) -> None:
        """The firewall knows a node's site by its group."""
        own = os.getegid()
        for name in names:
            os.setegid(SITE if name in ("gateway-1", "regional-1", "leaf-1", "hill") else OTHERS)
            super().start(name)
        os.setegid(own)


def cut_the_site_off(is_total: bool = False, site_ports: Sequence[int] = (), other_ports: Sequence[int] = ()) -> None:
    cut_off = f"{{ {OTHERS}, {os.getegid()} }}" if is_total else OTHERS
    here, there = (", ".join(map(str, ports)) for ports in ([7201, 7301, *site_ports], [7000, "7100-7102", 7200, 7300, *other_ports]))
    nft("add table ip cuts\nadd chain ip cuts out { type filter hook output priority 0; }\n"
        f"add rule ip cuts out meta skgid {SITE} tcp dport {{ {there} }} drop\n"
        f"add rule ip cuts out meta skgid {cut_off} tcp dport {{ {here} }} drop\n")
    time.sleep(12)


def move(registrar_reaches_site: bool = False, checks_removals: bool = False, is_total: bool = False) -> tuple[bool, bool]:
    """Whether the cut-off gateway covers the lab as it was, over 10 s after a change was confirmed, and whether `join` named that gateway and exited
    with 3. The administrator's commands reach the site unless the cut `is_total`. If the site has been told, the old machine is left running."""
    isolate()
    with founded(TwoSites) as mesh:
        def curate(*words: object) -> int:
            done = mesh.run(*words, "--url", f"http://{mesh.http['new']}", "--token", mesh.curators["hill"])
            print(words[0], "exits with", done.returncode, done.stderr.strip())
            return done.returncode

        if registrar_reaches_site:
            mesh.stop("registrar")
            OperatedMesh.start(mesh, "registrar")
        bo = mesh.admin("add-researcher", "bo")
        mesh.join("hill")
        first = mesh.deposit("hill", 1)
        until("the lab is searched", lambda: mesh.search([1], 1, bo)[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
        copy_folder(mesh.folder / "hill", mesh.folder / "new")

        cut_the_site_off(is_total)
        print(mesh.run("status", "--lab", "hill").stdout)

        config, mesh.http["new"], mesh.curators["new"] = mesh.folder / "new/node.toml", mesh.new_address(), mesh.curators["hill"]
        config.write_text(config.read_text().replace(f"{mesh.folder}/hill", f"{mesh.folder}/new").replace(mesh.http["hill"], mesh.http["new"]))
        invited = mesh.run("admin", "invite", "hill", "--replace")
        joined = mesh.try_to_join("hill", folder="new")
        print(invited.stderr, joined.stdout, joined.stderr)
        need("the new machine joins", invited.returncode == 0 and joined.returncode in (0, 3))
        if checks_removals:
            print(mesh.run("admin", "check-removals"))
        mesh.start("new")
        if not (registrar_reaches_site or checks_removals and not is_total):
            until("the new machine is searched", lambda: mesh.search([1], 0)[2] == {1: [("hill", 1)]})
            confirmed = [mesh.try_to_deposit("new", 2)[0] < 300, mesh.at_lab("new", "/v1/deposits/1", method="DELETE")[0] < 300,
                         curate("policy", "block", "bo") == 0]
            print("the deposit, the withdrawal and the block are confirmed:", confirmed)
            if not any(confirmed):
                need("the old machine still answers", mesh.search([1], 1)[2] == {1: [("hill", 1)]})
                mesh.stop("hill")
        until("the new machine runs", lambda: mesh.health("new"))
        curate("lab", "settle", "--old-machine-is-stopped")
        need("a receipt", mesh.deposit("new", 2)["deposit"] == 2)
        need("the withdrawal", curate("withdraw", first["digest"], "--yes") == 0)
        curate("policy", "block", "bo")
        time.sleep(12)
        print("gateway-0:", mesh.search([1, 2], 0))
        print("gateway-1:", answer := mesh.search([1, 2], 1), "\nfor bo:", mesh.search([1, 2], 1, bo))
        return answer[1].get("covered") == {"hill": 1}, joined.returncode == 3 and "gateway-1" in joined.stderr
