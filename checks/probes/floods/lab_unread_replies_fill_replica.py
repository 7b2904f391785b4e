"""directory.md lets a lab "have 32 calls under way", and the project says that every queue and allocation is bounded. But a call stops counting
before its reply is sent. A lab that asks for its own list and does not read keeps 256 replies and a 32 MB queue on each of 256 connections:
about 30 GB at any replica, from 1,024 records. The probe opens only 10 connections."""
import os, sys, time

from contextlib import suppress
from checks.harness.member import caller, deposit_page, new_deposit, restore
from checks.harness.nodes import all_well, leader_of, resident_mb
from checks.harness.scene import staged
from checks.harness.verdict import unstaged

CONNECTIONS, ALLOWED_MB = 10, 300

with staged("--labs", 2) as mesh:
    replicas = mesh.nodes("directory")
    all_well(replicas)
    mesh.kill(mesh.nodes("lab")[1])
    replica = leader_of(replicas)
    lab = caller(mesh, "lab-0001", replica)
    for first in range(1, 1024, 128):
        if not lab.call(restore(first, [new_deposit(os.urandom(32), bytes(288)) for _ in range(128)]))[0]:
            unstaged("the directory does not take a lab's records")

    def growth(reads):
        before, peak, links = resident_mb(replica), 0, []
        for _ in range(CONNECTIONS):
            with suppress(OSError):
                links.append(link := caller(mesh, "lab-0001", replica))
                for _ in range(24):
                    link.ask(*[deposit_page(0)] * 16)
                    [link.reply() for _ in range(16)] if reads else time.sleep(0.015)
            peak = max(peak, resident_mb(replica))
        print(f"a lab that {'reads' if reads else 'does not read'} its replies makes the replica grow by {peak - before} MB")
        return peak - before

    if growth(True) > ALLOWED_MB:
        unstaged("the replica grows even when replies are read")
    is_unbounded = growth(False) > ALLOWED_MB
sys.exit(is_unbounded)
