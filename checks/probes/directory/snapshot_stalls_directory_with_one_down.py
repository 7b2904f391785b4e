"""With a minority of the directory down, deposits "may wait a few seconds for a new leader", and no more (promises.md). But the leader keeps
reading its snapshot for the absent replica, in the task that applies entries, under the lock that the writing of the next snapshot holds. So every
snapshot stops all reads and deposits for as long as it takes to write. Here that is 15 s: a week's records at the target load, at 125 MB/s."""
import os, sys, time
from pathlib import Path

from checks.harness.machine import compile_library
from checks.harness.member import caller, new_deposit, record
from checks.harness.nodes import all_well, leader_of
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import library
from checks.harness.verdict import unstaged

SLOW_SNAPSHOTS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void delay(int fd) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(strrchr(path, '/'), "snapshot") && !access(getenv("SLOW_WHILE"), F_OK)) {
        truncate(getenv("SLOW_WHILE"), 1);
        sleep(15);
    }
}
int fsync(int fd) { delay(fd); return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
int fdatasync(int fd) { delay(fd); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }"""

with staged("--labs", 2) as mesh:
    crash(mesh, mesh.nodes("lab")[1])
    replicas, shim, slow, files = mesh.nodes("directory"), mesh.folder / "slow.so", mesh.folder / "slow", iter(range(1, 9999))
    compile_library(shim, SLOW_SNAPSHOTS)
    for node in replicas:
        crash(mesh, node)
        start(mesh, node, {"LD_PRELOAD": str(shim), "SLOW_WHILE": str(slow)})
        all_well(replicas)
    leader = leader_of(replicas)
    snapshot = Path(leader["data_dir"]) / "snapshot"
    deposit = lambda: mesh.at_lab(0, "/v1/deposits?name=run.mgf", library([next(files)]).encode())

    def make_entries(count):
        return caller(mesh, "lab-0001", leader).repeat(record(new_deposit(os.urandom(32))) for _ in range(count))

    def longest_wait_during_a_snapshot():
        """A withdrawal makes the replicas take one at once. Otherwise they do so every 20,000 entries: five minutes at the target load."""
        before, longest, was_stale = snapshot.exists() and snapshot.read_bytes(), 0, False
        mesh.at_lab(0, f"/v1/deposits/{deposit()[1]['deposit']}", method="DELETE")
        end = time.monotonic() + 60
        while not (snapshot.exists() and snapshot.read_bytes() != before) and time.monotonic() < end:
            began = time.monotonic()
            if began > end - 50 and not (slow.exists() and slow.stat().st_size):  # the withdrawal has begun none
                make_entries(1000)
            while deposit()[0] not in (200, 201) and time.monotonic() < end:
                was_stale |= mesh.ask("PEPTIDEWWK")[1].get("stale_members", False)
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.2)
        if slow.exists() and not slow.stat().st_size:
            unstaged("no snapshot was slowed down")
        return longest, was_stale

    slow.touch()
    longest, _ = longest_wait_during_a_snapshot()
    print(f"control, with all three up: the longest wait for a deposit is {longest:.1f} s")
    if longest > 5:
        unstaged("deposits wait even with all three up")
    slow.unlink()
    crash(mesh, replicas[replicas.index(leader) - 1])
    if make_entries(6000) < 5900:  # a minute and a half at the target load
        unstaged("the directory does not take a lab's calls")
    longest_wait_during_a_snapshot()
    slow.touch()
    longest, was_stale = longest_wait_during_a_snapshot()
    print(f"with one replica down: the longest wait is {longest:.1f} s; answers had stale_members: {was_stale}")
    slow.unlink()
sys.exit(longest > 5)
