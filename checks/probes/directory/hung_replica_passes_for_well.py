"""directory.md: "A replica counts as down until its `/healthz` answers 200", "so restart replicas one at a time, and wait for each". watching.md: `status`
exits 2 if any node is in trouble.

One follower's disk hangs (a preloaded library holds its syncs), and a few deposits are made in the next 45 s. If `status` and every `/healthz` then say
that all is well, the other follower is restarted, as in an upgrade. It must come back, and a deposit must be taken. With the argument `control` the disk
does not hang. Needs cc."""
import itertools
import sys
import time

from checks.harness.faults import with_disk_that_can_hang
from checks.harness.nodes import health, is_well, leader_of, until_healthy
from checks.harness.scene import end_node, staged, start
from checks.harness.spectra import library
from checks.harness.verdict import need, until, within

with staged("--labs", 1) as mesh:
    replicas, files = mesh.nodes("directory"), (library([nth]).encode() for nth in itertools.count())
    hung, other = (node for node in replicas if node is not leader_of(replicas))
    flag = with_disk_that_can_hang(mesh, hung)
    until_healthy(hung)
    until("`status` is content", lambda: mesh.run("status").returncode == 0)
    try:
        if "control" not in sys.argv:
            flag.touch()
        end = time.monotonic() + 45
        while time.monotonic() < end:
            until("a deposit", lambda: mesh.deposit(0, next(files)) == 201)
            time.sleep(3)
        status, healths = mesh.run("status").returncode, [health(node)[0] for node in replicas]
        print(f"after 45 s, `status` exits with {status}, and the replicas' /healthz give {healths}")
        if status and not is_well(hung):
            need("all is well without the fault", "control" not in sys.argv)
            sys.exit(0)
        end_node(other)
        start(mesh, other)
        is_back = within(30, lambda: is_well(other))
        deposit = mesh.deposit(0, next(files))
        print(f"the other follower has restarted. Its /healthz says {health(other)}, and a deposit gets {deposit}")
    finally:
        flag.unlink(missing_ok=True)
sys.exit(not is_back or deposit != 201)
