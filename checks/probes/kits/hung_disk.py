"""A disk that hangs: a preloaded library holds a node's syncs. Needs cc."""
import subprocess

from checks.probes.kits.lab_faults import start, stop

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
static int held(const char *name, int file) {
    while (!access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return held("fsync", file); }
int fdatasync(int file) { return held("fdatasync", file); }
"""


def with_disk_that_can_hang(mesh, node):
    """Restarts the node. Its syncs hang for as long as the file exists whose path is returned."""
    shim, flag = mesh.folder / "hang.so", mesh.folder / "hang"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM.encode(), check=True)
    stop(mesh, node)
    start(mesh, node, {"LD_PRELOAD": str(shim), "HANG_WHILE": str(flag)}, None)
    return flag
