"""checks/promises/promises.md, LIV-2: a fault of one aggregator costs no coverage; "any clock may jump".
One leaf is frozen for 3 s with its clocks. In another mesh, a leaf's clock leaps 2 s ahead. Its twin is sound, and the mesh is idle.
The control is the same pause with clocks that run on. Needs `cc`."""
import os, signal, sys, time

from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need


def play(what, pause, shift):
    with staged("--labs", 3, "--set", "lab.daily_budget=1000000000") as mesh:
        fill(mesh)
        node, shift_clocks = with_shiftable_clocks(mesh, next(node["name"] for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")))
        time.sleep(6)
        stream = Stream(mesh, [0], {"spectra": queries(1)}, rate=30, connections=30)
        time.sleep(3)
        began = time.monotonic()
        need("all is well before", set(tally(stream.between(began - 2, began))) == {"good"})
        if pause:
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(pause)
        shift_clocks(shift, shift if pause else 0)
        os.kill(node["pid"], signal.SIGCONT)
        time.sleep(5)
        stream.stop()
    outcomes = stream.between(began, time.monotonic())
    early = [each for each in outcomes if word(each).startswith("lacks") and each.took < 0.5]
    print(f"{what}: {tally(outcomes)}" + (f"; from {min(each.sent for each in early) - began:.1f} to {max(each.sent for each in early) - began:.1f} s, "
                                          f"each after at most {max(each.took for each in early):.2f} s of 1" if early else ""))
    return early


need("a plain pause costs nothing", not play("a leaf is paused", 3, 0))
sys.exit(any([play("a leaf is frozen with its clocks", 3, -3), play("a leaf's clock leaps", 0, 2)]))
