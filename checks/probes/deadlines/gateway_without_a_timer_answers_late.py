"""promises.md: every answer arrives by its deadline, or is refused. A gateway is denied its timer, as under a `ulimit -i` that is used up, and is held up
right after its next look at the clock. It must not answer late, and must answer again once it can have a timer. Needs `cc`."""
import sys, time

from checks.harness.machine import compile_library
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import until

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static __thread int is_about_to_look;
int timer_create(clockid_t clock, struct sigevent *event, timer_t *timer) {
    if (access(getenv("ALLOW_TIMERS"), F_OK) == 0) return ((typeof(timer_create) *)dlsym(RTLD_NEXT, "timer_create"))(clock, event, timer);
    is_about_to_look = 1;
    errno = ENOSYS;
    return -1;
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(clock, now);
    if (is_about_to_look && unlink(getenv("HOLD_UP")) == 0) usleep(1500000);
    is_about_to_look = 0;
    return outcome;
}
"""
with staged("--labs", 1) as mesh:
    shim = compile_library(mesh.folder / "shim.so", SHIM)
    gateway, switch = mesh.nodes("gateway")[0], mesh.folder / "hold-up"
    mesh.kill(gateway)
    time.sleep(0.5)
    gateway["argv"] = ["env", f"LD_PRELOAD={shim}", f"HOLD_UP={switch}", f"ALLOW_TIMERS={mesh.folder / 'timers'}", *gateway["argv"]]
    mesh.restart(gateway)
    until("the gateway answers, or says that it has no timer", lambda: (reply := mesh.search(noise(1)))[0] == 200 or "no timer" in str(reply[1]))
    switch.touch()
    began = time.monotonic()
    status, took = mesh.search(noise(1), deadline_ms=1000)[0], time.monotonic() - began
    until("the gateway was held up", lambda: not switch.exists(), 1)
    print(f"status {status} after {took:.2f} s")
    (mesh.folder / "timers").touch()
    until("the gateway answers with a timer", lambda: mesh.search(noise(1))[0] == 200)
sys.exit(status == 200 and took > 1)
