"""deposits.md: a node checks the log's checksums at each start, "and all of it again each day", so that a bad copy is replaced or named.
The check reads through the page cache. While a file is cached, which in a small lab is from its deposit until the next reboot, rot on the disk is never seen.
Needs root (a loop device) and a C compiler (to let days pass for the node alone). Give `control` as an argument to drop the file from the cache first."""
import os, struct, subprocess, sys, time

from pathlib import Path
from checks.harness.machine import compile_library
from checks.harness.nodes import health, until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, within

CLOCK = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *ahead; static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void begin(void) { real = dlsym(RTLD_NEXT, "clock_gettime"); ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) { if (!real) begin(); int outcome = real(clock, time); if (clock == CLOCK_MONOTONIC) time->tv_sec += *ahead; return outcome; }
"""

def shell(command, text=None):
    if subprocess.run(command, shell=True, input=text, text=True).returncode:
        unstaged(command)

with staged("--labs", 1) as mesh:
    (node,) = mesh.nodes("lab")
    data, disk, ahead, shim = Path(node["data_dir"]), mesh.folder / "disk", mesh.folder / "ahead", mesh.folder / "clock.so"
    stop(mesh, node)
    ahead.write_bytes(bytes(8))
    compile_library(shim, CLOCK)
    shell(f"truncate -s 64M {disk} && mkfs.ext4 -q {disk} && mount -o loop {disk} {data}")
    try:
        start(mesh, node, {"LD_PRELOAD": str(shim), "AHEAD": str(ahead)})
        until_healthy(node)
        assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
        (file,) = (data / "log").glob("*.deposit")
        good = file.read_bytes()
        at = disk.read_bytes().index(good) + 60
        with open(disk, "r+b") as platter:
            platter.seek(at), platter.write(bytes([good[60] ^ 1]))
        def is_good_on_the_disk():
            with open(file, "rb") as opened:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                return opened.read() == good
        if "control" in sys.argv:
            is_good_on_the_disk()
        for day in (1, 2, 3):
            with open(ahead, "r+b") as clock:
                clock.write(struct.pack("q", 87_000 * day))
            is_noticed = within(10, lambda: "damaged" in health(node)[1])
        is_good = is_good_on_the_disk()
        print(f"after three daily checks: the file on the disk is good: {is_good}; /healthz: {health(node)}")
    finally:
        stop(mesh, node)
        shell(f"umount {data}")
sys.exit(not (is_noticed or is_good))
