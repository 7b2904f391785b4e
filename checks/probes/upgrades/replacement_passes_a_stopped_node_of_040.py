"""W220. deposits.md: `--replace` is refused while "the lab has a node of 0.4.0".

Two nodes of a lab are upgraded while the third, of the release in SPECTRAMESH_LAST, is down. They are sent a replacement. The third then
returns, and is asked to withdraw the old deposit's file. Once it has confirmed that, the run must not be searched. With `control` it is never down."""
import os
import sys

from checks.harness.nodes import all_well, url
from checks.harness.replaced_run import deposit, searched
from checks.harness.scene import raise_level, staged, start, stop, upgrade_stopped
from checks.harness.users import at_node, listed
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_LAST names the binary of 0.4.0", LAST := os.environ.get("SPECTRAMESH_LAST"))

with staged("--labs", 1, "--lab-replicas", 3, binary=LAST) as mesh:
    *upgraded, old = mesh.nodes("lab")

    def start_old():
        old["argv"][0] = LAST
        start(mesh, old)
        all_well([*upgraded, old], 60)

    all_well([*upgraded, old], 60)
    stop(mesh, old)
    upgrade_stopped(mesh)
    start_old()
    raise_level(mesh)
    need("the first reading", deposit(mesh, 20, "--url", url(upgraded[0])))
    digest = listed(mesh)[0]["digest"]
    if "control" not in sys.argv:
        stop(mesh, old)
    for node in upgraded:
        stop(mesh, node)
        start(mesh, node)
        all_well(upgraded, 60)
    deposit(mesh, 30, "--replace=1", "--url", url(upgraded[0]), "--retry-for", 10)
    if "control" not in sys.argv:
        start_old()
    until("the withdrawal", lambda: at_node(mesh, old, f"/v1/files/{digest}", method="DELETE")[0] == 200)
    is_gone = within(12, lambda: not searched(mesh))
    print("after the withdrawal the run is searched in", searched(mesh))
sys.exit(not is_gone)
