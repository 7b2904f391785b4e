"""promises.md says that a lab is covered again five seconds after a fault ends, and deposits.md that a node repairs its index by
itself. Since 598d774 a rebuild runs under SCHED_IDLE, which gets 0.3% of a core that anything else wants. So beside one ordinary busy
process for each core, a lab that rebuilds in about a second on an idle core stays missing for minutes, and a full-size one for hours."""
import os, shutil, subprocess, sys, time

from pathlib import Path
from checks.harness.nodes import health
from checks.harness.scene import crash, staged
from checks.harness.spectra import noise
from checks.harness.verdict import unstaged, until

CORE = {max(os.sched_getaffinity(0))}  # The lab's machine.
pinned = lambda: os.sched_setaffinity(0, CORE)

with staged("--labs", 1, "--lab-sizes", 200000, "--deposit-size", 20000, "--peaks", "prepared") as mesh:
    lab, batch = mesh.nodes("lab")[0], noise(20)
    is_covered = lambda: (mesh.search(batch)[1] or {}).get("status") == "complete"
    until("the lab is covered", is_covered)

    def seconds_to_rebuild(limit):
        crash(mesh, lab)
        shutil.rmtree(Path(lab["data_dir"]) / "index")
        mesh.started.append(subprocess.Popen(lab["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, preexec_fn=pinned))
        lab["pid"], start = mesh.started[-1].pid, time.monotonic()
        while not is_covered():
            if time.monotonic() > start + limit:
                return None
            time.sleep(0.2)
        return time.monotonic() - start

    alone = seconds_to_rebuild(20) or unstaged("the lab does not rebuild even on an idle core")
    print(f"control: on an idle core the lab is back after {alone:.1f} s")
    limit = min(80, 5 + 30 * alone)  # A fair share would take twice as long, and a tenth of the core ten times.
    rival = subprocess.Popen([sys.executable, "-c", "import time\nend = time.time() + 100\nwhile time.time() < end: pass"], preexec_fn=pinned)
    try:
        beside = seconds_to_rebuild(limit)
        print(f"beside one busy process of ordinary priority it is back after {beside:.1f} s" if beside else
              f"beside one busy process of ordinary priority it is still missing after {limit:.0f} s: {health(lab, '/healthz')}")
    finally:
        rival.kill()
        rival.wait()
sys.exit(not beside)
