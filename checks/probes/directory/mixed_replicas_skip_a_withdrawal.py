"""upgrading.md: "you upgrade one node at a time, and the mesh keeps serving." withdrawal.md: a withdrawn number is in `coverage.retired`.

One replica is down while a lab of over 1,024 deposits corrects the context of an old one, and withdraws it. First the other two run 0.3.0 and it returns
upgraded. Then they are upgraded and it
returns with 0.3.0. Whichever replica `status` asks must count both withdrawals, and all must be well once all are upgraded. With the argument `control` no
replica is down meanwhile."""
import json
import os
import sys
import time

from checks.harness.machine import BINARY
from checks.harness.nodes import health, is_well, until_healthy
from checks.harness.scene import end_node, staged, start, stop
from checks.harness.verdict import need, until
from checks.probes.kits.split_kit import correct_and_withdraw, restart_as, seal_a_volume


def counts_of_retired(mesh):
    """Each call of `status` asks a replica by chance."""
    return {until("the status", lambda: json.loads(mesh.run("status", "--json", "--all").stdout or "{}").get("labs"))[0]["retired"] for _ in range(15)}


need("SPECTRAMESH_OLD names the binary of the earlier release", OLD := os.environ.get("SPECTRAMESH_OLD"))
with staged("--labs", 1, binary=OLD) as mesh:
    (absent, *others), lab = mesh.nodes("directory"), mesh.node("lab-0000")
    seal_a_volume(mesh)
    for count, (theirs, its) in enumerate([(OLD, BINARY), (BINARY, OLD)], 1):
        for node in others:
            restart_as(mesh, node, theirs)
            until_healthy(node)
        end_node(absent)
        if "control" in sys.argv:
            restart_as(mesh, absent, its)
            until_healthy(absent)
        correct_and_withdraw(mesh, count)
        stop(mesh, lab)  # It would give the withdrawal again, and so hide the loss.
        restart_as(mesh, absent, its)
        until_healthy(absent)
        print(f"after {count} withdrawals, the replicas count", counts := counts_of_retired(mesh))
        if counts != {count}:
            sys.exit(1)
        start(mesh, lab)
    restart_as(mesh, absent)
    until("it has compared its state", lambda: is_well(absent) or "differs" in health(absent)[1])
    time.sleep(3)
    print("once all are upgraded, they say", said := [health(node) for node in mesh.nodes("directory")])
sys.exit(any(status != 200 for status, _ in said))
