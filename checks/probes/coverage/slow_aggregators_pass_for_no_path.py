"""promises.md says that a lab is `unreachable` if "no path leads to it", and api.md if it "is not connected". But an aggregator that is only
behind with its work is given up as if it were gone, and so are all its labs. Here every node runs and every link stays up, but the leaves'
links are too thin for the load. That may get batches refused, or labs called `overloaded`, `deadline` or `stalled`."""
import sys, time
from collections import Counter

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.streams import load, outcomes
from checks.harness.verdict import unstaged

with staged("--labs", 4, "--spectra-per-lab", 20000, "--researchers", 33, "--network-faults") as mesh, load(mesh, 10, 100) as seen:
    def watch(seconds):
        """How the batches fared, and the reasons for which they lacked labs."""
        start = time.monotonic()
        time.sleep(seconds + 1.2)
        missing = [missing for sent, _, _, missing in list(seen) if start <= sent < start + seconds]
        return outcomes(seen, start, start + seconds), Counter(reason for labs in missing for reason in labs.values())

    time.sleep(2)
    fared, reasons = watch(3)
    print("undisturbed:", dict(fared), dict(reasons))
    if fared["complete"] < 0.9 * fared.total() or reasons["unreachable"]:
        unstaged("the mesh does not carry the load")
    set_faults(mesh, slow_links(mesh.named("leaf"), 0.4))
    fared, reasons = watch(6)
    print("while the leaves' links are thin:", dict(fared), dict(reasons))
    if fared["complete"] > 0.9 * fared.total():
        unstaged("the leaves were not overloaded")
sys.exit(reasons["unreachable"] > 0)
