"""TO4. A moved lab "confirms no change until every gateway has shut the old one out. So does a further node, if the lab has a revoked one" (operating.md;
MOVE-1, BRIEF-2).

A lab's only machine is cut off with a gateway. The operator sets the lab up again from its backup, now on three machines: one with `--replace`, and
then two with `--add-node`. All three list each other. The first waits in its handover. If the other two confirm a deposit or a withdrawal, no gateway
may cover the lab without it.

With `control`, only one further node joins."""
import re
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.move_across_a_cut import TwoSites, cut_the_site_off
from checks.harness.silent_cuts import isolate
from checks.harness.verdict import need, until, within

isolate()
with founded(TwoSites) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    until("the lab is searched", lambda: mesh.search([1], 1)[2] == {1: [("hill", 1)]} and mesh.run("status").returncode == 0)
    copy_folder(mesh.folder / "hill", mesh.folder / "new")
    cut_the_site_off(is_total=True)

    further = ["hill-2"] if "control" in sys.argv else ["hill-2", "hill-3"]
    addresses = {node: mesh.at(7600 + nth) for nth, node in enumerate(["new", *further])}
    others = lambda node: [address for other, address in addresses.items() if other != node]
    config, mesh.http["new"] = mesh.folder / "new/node.toml", mesh.new_address()
    text = config.read_text().replace(f"{mesh.folder}/hill", f"{mesh.folder}/new").replace(mesh.http["hill"], mesh.http["new"])
    config.write_text(re.sub(r"peers = \[\]", f'peer_listen = "{addresses["new"]}"\npeers = {others("new")}', text))
    mesh.admin("invite", "hill", "--replace")
    need("the new machine is in a handover", mesh.try_to_join("hill", folder="new").returncode == 3)
    for node in further:
        mesh.admin("invite", "hill", "--node", node, "--add-node", "--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1])
        joined = mesh.try_to_join(node, "--peer-listen", addresses[node], *[word for address in others(node) for word in ("--peer", address)])
        print(f"`join` of {node} exits with", joined.returncode, joined.stderr.strip())
        need("it joins", joined.returncode in (0, 3))
        shutil.copytree(mesh.folder / "new/data/log", mesh.folder / node / "data/log")
    mesh.start(*addresses)
    until("the new nodes are searched", lambda: mesh.search([1], 0)[2] == {1: [("hill", 1)]})

    has_receipt = within(15, lambda: mesh.try_to_deposit("hill-2", 2)[0] in (200, 201))
    is_withdrawn = mesh.at_lab("hill-2", "/v1/deposits/1", method="DELETE")[0] == 200
    print("the deposit and the withdrawal are confirmed:", has_receipt, is_withdrawn)
    time.sleep(12)
    print("gateway-0:", mesh.search([1, 2], 0), "\ngateway-1:", answer := mesh.search([1, 2], 1))
    is_covered = "hill" in (answer[1].get("covered") or {})
    sys.exit(bool(is_covered and (has_receipt and not answer[2][2] or is_withdrawn and answer[2][1])))
