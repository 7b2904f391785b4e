"""privacy.md lets a malicious lab fill only "its share of the directory, about a million records", and directory.md bounds its bins at 64 KB.
But a call of 16 KB, which the directory even REJECTS, becomes a log entry of 6 MB, kept in memory and on disk at every replica until 20,000
entries have passed: 120 GB. Once the disks are full every replica exits, and none can start again. The probe stops at about 750 MB."""
import os, sys, time

from contextlib import suppress
from checks.harness.member import ALL_BINS, caller, new_deposit, publish, restore
from checks.harness.nodes import all_well, disk_mb, leader_of, resident_mb
from checks.harness.scene import crash, staged, start
from checks.harness.verdict import unstaged

CALLS, ALLOWED_MB = 120, 400  # a lab's whole share, a million records with the longest names, is under 400 MB

with staged("--labs", 2) as mesh:
    replicas = mesh.nodes("directory")
    all_well(replicas)
    lab = caller(mesh, "lab-0001", leader_of(replicas))
    if not lab.call(publish(0))[0]:
        unstaged("the directory does not take a lab's calls")
    show = lambda when: print(f"{when}: disks {[*map(disk_mb, replicas)]} MB, memory {[*map(resident_mb, replicas)]} MB")
    show("before")
    request, accepted, began = restore(first=7, deposits=[new_deposit(os.urandom(32), bins=ALL_BINS) for _ in range(128)]), 0, time.monotonic()
    with suppress(OSError):
        for _ in range(CALLS):
            accepted += lab.call(request)[0]
            if time.monotonic() > began + 60:
                break
    print(f"{lab.calls - 1} calls of {len(request)} bytes in {time.monotonic() - began:.0f} s, of which {accepted} were accepted")
    time.sleep(10)
    show("10 s later")
    is_full = min(map(disk_mb, replicas)) > ALLOWED_MB or min(map(resident_mb, replicas)) > ALLOWED_MB
    if is_full:
        crash(mesh, replicas[0])
        start(mesh, replicas[0])
        time.sleep(10)
        show("10 s after a restart of the first")
sys.exit(is_full)
