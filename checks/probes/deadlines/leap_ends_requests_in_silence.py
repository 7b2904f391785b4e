"""LIV-2: a fault of one aggregator costs no coverage; "any clock may jump".
A leaf's clock leaps by 1 s, again and again, while it awaits its labs. Batches have 1 s. The control is leaps of 2 s. Needs `cc`."""
import sys, time

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need


def play(leap):
    lacking = []
    with staged("--labs", 3, "--set", "lab.daily_budget=1000000000") as mesh:
        fill(mesh, 5000)
        node, shift_clocks = with_shiftable_clocks(mesh, next(node["name"] for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")))
        time.sleep(6)
        stream = Stream(mesh, [0], {"spectra": queries(10)}, rate=100, connections=60)
        time.sleep(3)
        began = time.monotonic()
        need("all is well before", set(tally(stream.between(began - 2, began))) == {"good"})
        for turn in range(1, 13):
            shift_clocks(leap * turn)
            time.sleep(3.037)
        stream.stop()
    outcomes = stream.between(began - 1, time.monotonic())
    lacking = [each for each in outcomes if word(each).startswith("lacks")]
    print(f"leaps of {leap} s: {tally(outcomes)}", [(round(each.sent - began, 2), round(each.took, 2), each.missing) for each in lacking[:8]], flush=True)
    return lacking


lacking = play(1)
need("leaps of 2 s cost nothing", not play(2))
sys.exit(bool(lacking))
