"""promises.md says that a lab is covered again 5 s after a fault ends, and sizing.md that a rebuild takes 6 us a spectrum. But the rebuild runs under SCHED_IDLE, though the
lab answers nobody until it is done. Beside one ordinary busy process for each core it gets 0.3% of the machine, so a rebuild of under a second takes minutes."""
import os, shutil, subprocess, sys, time

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.verdict import judge_after_control, until
from checks.probes.kits.index_scenes import LAB, index_of, start, stop

LIMIT = 45


def rebuild_beside(loops):
    with staged("--labs", 1, "--lab-sizes", "1x100000", "--deposit-size", 25000) as mesh:
        look_up = lambda: call(mesh.layout["gateways"][0] + "/v1/peptides?peptide=PEPTIDEK", mesh.token(0))[1]  # no lab is ruled out of one
        is_covered = lambda: LAB in (look_up() or {}).get("coverage", {}).get("covered", {})
        until("the lab is covered", is_covered)
        stop(mesh)
        shutil.rmtree(index_of(mesh))
        spin = f"import time\nend = time.monotonic() + {LIMIT + 5}\nwhile time.monotonic() < end: pass"
        busy = [subprocess.Popen([sys.executable, "-c", spin]) for _ in range(loops)]
        cores, core = os.sched_getaffinity(0), {max(os.sched_getaffinity(0))}
        try:
            for process in busy:
                os.sched_setaffinity(process.pid, core)
            os.sched_setaffinity(0, core)  # the lab's machine has this one core
            start(mesh)
            os.sched_setaffinity(0, cores)
            began = time.monotonic()
            while not is_covered():
                if time.monotonic() - began > LIMIT:
                    return f"the lab is still missing after {LIMIT} s"
                time.sleep(0.3)
            print(f"  covered after {time.monotonic() - began:.1f} s")
        finally:
            for process in busy:
                process.kill(), process.wait()


def control_an_idle_core():
    return rebuild_beside(0)


def beside_one_busy_process():
    return rebuild_beside(1)


judge_after_control(control_an_idle_core, beside_one_busy_process)
