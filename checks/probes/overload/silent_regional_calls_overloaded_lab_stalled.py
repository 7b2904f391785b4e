"""COV-5: a reason in `missing` is true. A lab on a thin link is `overloaded` for some batches. Then one regional aggregator is paused.
The lab and the other path to it go on answering, and yet batches call it `stalled`. The controls are the thin link alone, and the pauses alone."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import need

STALLED, OVERLOADED = "lacks a lab: stalled", "lacks a lab: overloaded"

with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    stream = Stream(mesh, [0], {"spectra": queries(10)}, rate=120, connections=120)

    def play(what, pause, rounds=1):
        began = time.monotonic()
        for regional in [node for node in mesh.nodes("aggregator") if node["name"].startswith("regional")] * rounds:
            with paused(*[regional] * pause):
                time.sleep(1)
            time.sleep(5.5)
        print(what, words := tally(stream.between(began, time.monotonic())))
        return words

    time.sleep(2)
    need("the pauses alone cost nothing", STALLED not in play("pauses:", True))
    set_faults(mesh, slow_links(["lab-0000"], 1))
    time.sleep(5)
    need("the lab is overloaded, and not stalled", OVERLOADED in (before := play("a thin link:", False)) and STALLED not in before)
    after = play("both:", True, rounds=3)
    stream.stop()
sys.exit(STALLED in after)
