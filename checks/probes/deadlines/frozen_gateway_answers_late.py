"""promises.md: every answer arrives by its deadline or is refused, though "any node may ... pause ... and any clock may jump". A gateway's machine is frozen
for 3 s, clocks too, while a batch waits for a lab. On waking it cannot know that the deadline has passed, and answers. Needs `cc`."""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import unstaged, until


def status_after_freeze(do_clocks_stop):
    with staged("--labs", 1) as mesh, ThreadPoolExecutor() as pool:
        gateway, shift_clocks = with_shiftable_clocks(mesh, "gateway-0-0")
        until("a deposit is taken", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
        until("it is searched", lambda: mesh.ask("LVNELTEFAK")[0])
        time.sleep(2)
        lab = mesh.nodes("lab")[0]
        os.kill(lab["pid"], signal.SIGSTOP)
        asking = pool.submit(mesh.search, [{"precursor_mz": PRECURSORS["LVNELTEFAK"], "charge": 2, **PEAKS}], deadline_ms=2000)
        time.sleep(0.1)
        os.kill(gateway["pid"], signal.SIGSTOP)
        os.kill(lab["pid"], signal.SIGCONT)
        time.sleep(3.05)
        was_held = not asking.done()
        shift_clocks(*[-3 * do_clocks_stop] * 2)
        os.kill(gateway["pid"], signal.SIGCONT)
        if not was_held:
            unstaged("the batch was answered before the freeze")
        print(f"its clocks {'stop too' if do_clocks_stop else 'run on'}: status {asking.result()[0]}, over 3 s after a request with a deadline of 2 s")
        return asking.result()[0]


if status_after_freeze(False) != 503:
    unstaged("the control, whose clocks run on, was not refused")
sys.exit(status_after_freeze(True) == 200)
