"""promises.md: a gateway that alone is cut off from the directory "learns of new deposits" from the labs, and goes on covering them.
A node's disk is slow to take the header of each new layer of its index, while its lab takes three deposits. Needs `cc`."""
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import cuts, set_faults
from checks.harness.machine import compile_library
from checks.harness.nodes import until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import judge, until

SLOW_LAYERS = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int slow_open(const char *path, int flags, int mode) __asm__("open64");
int slow_open(const char *path, int flags, int mode) {
    if (flags & O_CREAT && strstr(path, "/index/") && strstr(path, "layer")) usleep(1000 * atoi(getenv("LAYER_MS")));
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def missing_while_indexing(nodes, layer_ms):
    """The last node takes the deposits. The first is the slow one, and the only one that leaves can reach."""
    with staged("--labs", 1, "--lab-replicas", nodes, "--network-faults") as mesh, ThreadPoolExecutor() as curators:
        (slow, *others), shim = mesh.nodes("lab"), mesh.folder / "slow.so"
        compile_library(shim, SLOW_LAYERS)
        stop(mesh, slow)
        start(mesh, slow, {"LD_PRELOAD": str(shim), "LAYER_MS": str(layer_ms)})
        until_healthy(slow)

        def deposit():
            return at_node(mesh, mesh.nodes("lab")[-1], "/v1/deposits?name=run.mgf", b"# %d\n" % time.time_ns() + entry("PEPTIDEWWK"))[0] in (200, 201)

        until("a deposit is taken", deposit)
        set_faults(mesh, cuts(mesh.nodes("gateway"), mesh.nodes("directory")) + (cuts(others, mesh.nodes("aggregator")) if others else ""))
        time.sleep(10)
        until("the lab vouches", lambda: (coverage := mesh.ask("PEPTIDEWWK")[1]).get("stale_members") and coverage["covered"])
        answers = []
        for _ in range(3):
            receipt, end = curators.submit(deposit), time.monotonic() + 3
            while time.monotonic() < end or not receipt.done():
                answers.append(mesh.ask("PEPTIDEWWK")[1])
                time.sleep(0.02)
            until("the deposit is taken", receipt.result, 0)
        until("all are searched", lambda: mesh.ask("PEPTIDEWWK")[1]["covered"] == {"lab-0000": 4})
    short = [coverage["missing"].get("lab-0000") for coverage in answers if not coverage["covered"]]
    return short and f"{len(short)} of {len(answers)} answers lack the lab: {set(short)}"


def a_lone_node_is_covered_while_it_indexes():
    return missing_while_indexing(1, 1500)


def a_node_is_covered_while_it_indexes_what_its_peer_has_published():
    return missing_while_indexing(2, 250)


judge(a_lone_node_is_covered_while_it_indexes, a_node_is_covered_while_it_indexes_what_its_peer_has_published)
