"""slow-labs.md: "When a lab is slow, only that lab drops out of answers ... nobody is refused because of it. Batches are refused only when the mesh as a whole is full."
On a quiet mesh of 12 labs, one researcher asks the one slow lab by name, as `--require-complete` and the table in api.md advise. Only labs that were
asked in the last second are counted, so that lab is "all labs", and the gateway refuses other researchers' batches although eleven labs are idle."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 12, "--network-faults") as mesh:
    fill(mesh)
    set_faults(mesh, slow_links(["lab-0003"], 2))
    refused = []
    for selection in {}, {"labs": ["lab-0003"]}:
        retrier, seen = Stream(mesh, [0], {"spectra": queries(100), **selection}, connections=6), []
        time.sleep(6)
        for _ in range(8):  # Every 4 s, three other researchers send ten small batches between them.
            others = Stream(mesh, [1, 2, 3], {"spectra": queries(2, 1)}, rate=20, connections=12, longest=0.48)
            time.sleep(4)
            others.stop()
            seen += others.outcomes
        retrier.stop()
        refused.append(sum(outcome.status in (429, 503) for outcome in seen) / len(seen))
        print(f"one researcher searches {selection or 'all labs'}. The others, leaving lab-0003 aside: {tally(seen, ['lab-0003'])}", flush=True)
if refused[0] > 0.02:
    unstaged("batches were refused in the control too")
sys.exit(refused[1] > 0.05)
