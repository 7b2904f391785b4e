"""promises.md: "Five seconds after a fault ends, its labs are covered again". A lab cannot start a thread for one second (a limit on tasks, or on memory), just when
a batch needs one. That batch stays in the queue, and every later one is refused for its age before a thread is tried again. The lab is `overloaded` for
all large batches until it is restarted, although it is idle. Needs `cc`."""
import sys, time

from checks.harness.machine import compile_library
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.verdict import unstaged, until

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *start, void *argument) {
    if (access(getenv("NO_THREADS"), F_OK) == 0) return EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, start, argument);
}
"""
with staged("--labs", 1) as mesh:
    shim = compile_library(mesh.folder / "shim.so", SHIM)
    (lab,), switch = mesh.nodes("lab"), mesh.folder / "no-threads"
    mesh.kill(lab)
    time.sleep(0.5)
    lab["argv"] = ["env", f"LD_PRELOAD={shim}", f"NO_THREADS={switch}", *lab["argv"]]
    mesh.restart(lab)
    until("the deposit is taken", lambda: mesh.deposit(0, candidates(20000)) == 201)
    until("it is searched", lambda: mesh.search(queries(1))[1]["coverage"]["covered"].get("lab-0000") == 1)
    ask = lambda: mesh.search(queries(200), fragment_da=0.5)[1]["coverage"]["missing"].get("lab-0000", "covered")
    until("a large batch is covered", lambda: ask() == "covered")
    time.sleep(12)  # Idle threads end after 10 s.
    switch.touch()
    print("during the fault:", ask())
    switch.unlink()
    if mesh.started[-1].poll() is not None:
        unstaged("the lab exited, which a supervisor would mend")
    print("6, 12, 18 and 24 s after it:", later := [time.sleep(6) or ask() for _ in range(4)])
sys.exit(set(later) != {"covered"})
