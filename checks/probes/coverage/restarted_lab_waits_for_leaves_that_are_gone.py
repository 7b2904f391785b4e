"""Five seconds after a fault ends, its labs are covered again. A change of the tree needs no edit of any other node.

The two leaves in a lab's file are gone for good, and the lab has long used two others of its region. Then the lab restarts, three times.
`control` leaves the two leaves running."""
import sys
import time

from checks.harness.nodes import config, setting
from checks.harness.scene import crash, start, stop
from checks.harness.verdict import need, until, within
from checks.probes.kits.tree_kit import filled, missing

with filled("--labs", 4, "--fan-out", 1) as mesh:
    lab, leaves = mesh.node("lab-0000"), mesh.named("leaf")
    listed = [leaf for leaf in leaves if setting(leaf, "listen") in config(lab)["role"]["lab"]["leaves"]]
    need("the region has other leaves", len(listed) == 2 < len(leaves))
    if "control" not in sys.argv:
        stop(mesh, *listed)
        for leaf in listed:
            need("the leaf is removed as the guide says", mesh.run("admin", "revoke-certificate", leaf["name"]).returncode == 0)
        time.sleep(20)
    waits = []
    for _ in range(3):
        until("all labs are covered", lambda: not missing(mesh))
        time.sleep(3)
        crash(mesh, lab)
        began = time.monotonic()
        start(mesh, lab)
        within(30, lambda: not missing(mesh), pause=0.1)
        waits.append(round(time.monotonic() - began, 1))
    print("covered again after", waits, "s")
    sys.exit(min(waits) > 5)
