"""LIV-2, COV-5: a fault of one aggregator costs no coverage, and a reason in `missing` is true. Under `--wan global`, a leaf is paused for 1 s,
twelve times, under a light load of batches with a long deadline. After a waking, answers lack its idle labs as `overloaded`, although its twin is sound.
The first argument is another deadline, and the second another length of the pause. The controls are `1000` and `2500 0`."""
import os, signal, sys, time

from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill

DEADLINE, PAUSE = int((sys.argv[1:] or [2500])[0]), float((sys.argv[2:] or [1])[0])
with staged("--labs", 6, "--wan", "global", "--researchers", 8, "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    leaf = next(node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf"))
    stream = Stream(mesh, range(8), {"spectra": queries(1), "deadline_ms": DEADLINE}, rate=200, connections=250)
    time.sleep(2)
    began = time.monotonic()
    for _ in range(12):
        os.kill(leaf["pid"], signal.SIGSTOP)
        try:
            time.sleep(PAUSE)
        finally:
            os.kill(leaf["pid"], signal.SIGCONT)
        time.sleep(0.813)
    stream.stop()
outcomes = stream.between(began, time.monotonic())
lost = [each for each in outcomes if word(each) != "good"]
print(tally(outcomes), *(f"\n  after {each.took:.2f} s: {each.missing}" for each in lost[::max(1, len(lost) // 4)]))
sys.exit(bool(lost))
