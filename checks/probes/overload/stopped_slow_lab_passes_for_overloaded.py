"""promises.md says that a lab is `stalled` if it is "connected but silent", and `overloaded` if it is "short of CPU or bandwidth", for which
api.md advises asking again at once. But a lab that was being shed when it stopped is still called `overloaded` for 20 s, which was written
into the promise as an exception. The control stops a lab that was not slow."""
import os, signal, sys, time
from collections import Counter

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import metric
from checks.harness.scene import staged
from checks.harness.streams import load
from checks.harness.verdict import unstaged, until


def stalled_share(is_slow):
    """Of the answers to the batches that are sent 4 to 8 s after the stop."""
    with staged("--labs", 4, "--spectra-per-lab", 20000, "--researchers", 33, "--network-faults") as mesh, load(mesh, 20, 100) as seen:
        node = mesh.nodes("lab")[0]
        if is_slow:
            set_faults(mesh, slow_links([node], 0.4))
            until("the lab is shed", lambda: (metric(node, "shed_share") or 0) > 0.3)
        time.sleep(4)
        os.kill(node["pid"], signal.SIGSTOP)
        stopped = time.monotonic()
        try:
            time.sleep(9.2)
            reasons = Counter(missing.get(node["lab"]) for sent, _, status, missing in list(seen) if status == 200 and 4 <= sent - stopped < 8)
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        print("slow and then stopped:" if is_slow else "control:", dict(reasons), flush=True)
        return reasons["stalled"] / max(1, reasons.total())


if stalled_share(is_slow=False) < 0.9:
    unstaged("the lab was not called stalled in the control")
sys.exit(stalled_share(is_slow=True) < 0.9)
