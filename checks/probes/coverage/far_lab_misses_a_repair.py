"""promises.md: a healthy lab is covered.

Sixteen labs around the world get 25 batches a second, and no fault. A drill makes every fourth batch need a repair. No answer may lack a lab.
With `control` there are no drills."""
import sys
import time

from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import need

DRILLS = [] if "control" in sys.argv else ["--set", "gateway.repair_drill_every=4"]

with staged("--labs", 16, "--wan", "global", "--researchers", 32, *DRILLS) as mesh:
    fill(mesh)
    time.sleep(10)
    gateways = len(mesh.layout["gateways"])
    streams = [Stream(mesh, [nth], {"spectra": queries(20, nth)}, rate=25 / gateways, connections=4, gateway=nth) for nth in range(gateways)]
    time.sleep(70)
    for stream in streams:
        stream.stop()
print(seen := tally(outcome for stream in streams for outcome in stream.between(stream.began + 10, stream.began + 70)))
need("some answers are complete", "good" in seen)
sys.exit(any(word.startswith("lacks a lab") for word in seen))
