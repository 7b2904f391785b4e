"""LIV-8: "Batches are refused only when the mesh as a whole is full". As woken_leaf_gets_batches_refused.py, but the labs have links of 10 Mbit/s and the batches have a long deadline,
so the leaf may be holding some back when it is paused. The first argument is another deadline, and the second another length of the pause."""
import os, signal, sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill

DEADLINE, PAUSE = int((sys.argv[1:] or [2500])[0]), float((sys.argv[2:] or [1])[0])
PAUSES, GAP = 40, 0.813
with staged("--labs", 6, "--researchers", 8, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh, 1000)
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 10))
    leaves = [node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")]
    stream = Stream(mesh, range(8), {"spectra": queries(1), "deadline_ms": DEADLINE}, rate=250, connections=150)
    time.sleep(2)
    began, woke = time.monotonic(), []
    for turn in range(PAUSES):
        leaf = leaves[turn % len(leaves)]
        os.kill(leaf["pid"], signal.SIGSTOP)
        try:
            time.sleep(PAUSE)
        finally:
            os.kill(leaf["pid"], signal.SIGCONT)
        woke.append(time.monotonic())
        time.sleep(GAP)
    stream.stop()
outcomes = stream.between(began, time.monotonic())
print(tally(outcomes))
lost = [each for each in outcomes if word(each) != "good"]
for at in woke:
    if near := [each.sent - at for each in lost if 0 <= each.sent - at < PAUSE + GAP]:
        print(f"  {len(near)} were sent from {min(near):.2f} to {max(near):.2f} s after a waking")
sys.exit(bool(lost))
