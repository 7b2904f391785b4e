"""JN49. watching.md: `status` exits with 2 if any node is in trouble. A replica that can commit nothing is, since no other may then be restarted.

A preloaded library holds all syncs of one follower but those of its lock file, as when the blocks of its log are on a bad part of the disk.
Deposits go on meanwhile. Within 30 s its `/healthz` must name its disk. With `control` the lock file hangs too. Needs cc."""
import itertools
import sys

from checks.harness.machine import compile_library
from checks.harness.nodes import health, leader_of, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, within

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int held(const char *name, int file) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strcmp(path, getenv("SPARED")) && !access(getenv("HANG_WHILE"), F_OK)) {
        close(creat(getenv("HAS_HUNG"), 0600));
        while (!access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return held("fsync", file); }
int fdatasync(int file) { return held("fdatasync", file); }
"""

with staged("--labs", 1) as mesh:
    leader, files = leader_of(replicas := mesh.nodes("directory")), (library([nth]).encode() for nth in itertools.count())
    hung = next(node for node in replicas if node is not leader)
    shim, flag, has_hung = compile_library(mesh.folder / "shim.so", SHIM), mesh.folder / "hang", mesh.folder / "has-hung"
    spared = "" if "control" in sys.argv else f"{hung['data_dir']}/lock"
    stop(mesh, hung)
    start(mesh, hung, {"LD_PRELOAD": str(shim), "HANG_WHILE": str(flag), "HAS_HUNG": str(has_hung), "SPARED": spared}, None)
    until_healthy(hung)

    def is_reported():
        mesh.deposit(0, next(files))
        return "disk" in health(hung)[1]

    flag.touch()
    try:
        is_right = within(30, is_reported, pause=3)
        need("a sync hangs", has_hung.exists())
        print("its /healthz says", health(hung), "and `status` exits with", mesh.run("status").returncode)
    finally:
        flag.unlink()
sys.exit(not is_right)
