"""LIV-2: a fault of one aggregator costs no coverage; "any clock may jump".
A leaf's clock leaps by 1 s, again and again. A request that comes just after a leap, with a little over 1 s, keeps a few ms and ends in silence.
The control is batches of 1 s in the same run, which keep nothing and are refused at once. Needs `cc`."""
import sys, time

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 3, "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh, 5000)
    node, shift_clocks = with_shiftable_clocks(mesh, next(node["name"] for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")))
    time.sleep(6)
    streams = {deadline: Stream(mesh, [0], {"spectra": queries(10), "deadline_ms": deadline}, rate=rate, connections=40) for deadline, rate in {1000: 31, 1080: 43, 1085: 47}.items()}
    time.sleep(3)
    began, leaps = time.monotonic(), []
    for turn in range(1, 31):
        leaps.append(time.monotonic())
        shift_clocks(turn)
        time.sleep(2.537)
    for stream in streams.values():
        stream.stop()
lacking = {}
for deadline, stream in streams.items():
    outcomes = stream.between(began - 1, time.monotonic())
    lacking[deadline] = [each for each in outcomes if word(each) == "lacks a lab: deadline"]
    print(deadline, tally(outcomes), "sent after a leap, took:", [(round(min((it.sent - leap for leap in leaps), key=abs), 3), round(it.took, 2)) for it in lacking[deadline][:10]])
need("control: batches of 1 s lack nothing", not lacking[1000])
sys.exit(any(lacking.values()))
