"""A gateway that stands still for 3 s, while a batch waits for a lab."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import unstaged, until


def status_after_freeze(stopped_clocks: int) -> int:
    """So many of the monotonic clock, the wall clock and the boot clock stand still too."""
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
        shift_clocks(*[-3] * stopped_clocks)
        os.kill(gateway["pid"], signal.SIGCONT)
        if not was_held:
            unstaged("the batch was answered before the freeze")
        print(f"{stopped_clocks} of its clocks stop too: status {asking.result()[0]}, over 3 s after a request with a deadline of 2 s")
        return asking.result()[0]
