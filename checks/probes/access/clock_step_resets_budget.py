"""A lab clock that steps to another day and back gives every researcher a new budget. Needs a C compiler, for a clock that can be moved."""
import sys, tempfile, time
from pathlib import Path

from checks.harness.machine import compile_library
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import until

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *at) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int outcome = real(id, at);
    if (id == CLOCK_REALTIME && !access(getenv("AHEAD_WHILE"), F_OK)) at->tv_sec += 86400;
    return outcome;
}"""
with staged("--labs", 1, "--guarded", "--set", "lab.daily_budget=5") as mesh, tempfile.TemporaryDirectory() as scratch:
    compile_library(Path(scratch, "clock.so"), SHIM)
    [node], flag = mesh.nodes("lab"), Path(scratch, "ahead")
    mesh.kill(node), time.sleep(0.5)
    node["argv"] = ["env", f"LD_PRELOAD={scratch}/clock.so", f"AHEAD_WHILE={flag}", *node["argv"]]
    mesh.restart(node)
    until("the deposit is taken", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
    time.sleep(3)
    answered = lambda: sum(bool(mesh.ask("PEPTIDEWWK")[0]) for _ in range(10))
    before = answered()
    flag.touch(), mesh.ask("PEPTIDEWWK", researcher=1), flag.unlink()
    after = answered()
    print(f"with a budget of 5: {before} answered before the step, and {after} more on the same day after it")
sys.exit(before + after > 5)
