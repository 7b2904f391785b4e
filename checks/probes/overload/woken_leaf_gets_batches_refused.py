"""checks/promises/promises.md, LIV-8: "Batches are refused only when the mesh as a whole is full".
One leaf is paused for 1 s, thirty times, under a light load. Its twin and all the labs are sound throughout. After some wakings the gateway
refuses batches at once. The control is the same load for as long, without a pause. Only a pause that finds replies outstanding shows it."""
import os, signal, sys, time

from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need

PAUSES, PAUSE, GAP = 30, 1, 0.613
with staged("--labs", 6, "--researchers", 8, "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh, 1000)
    leaf = next(node for node in mesh.nodes("aggregator") if node["name"].startswith("leaf"))
    stream = Stream(mesh, range(8), {"spectra": queries(1)}, rate=250, connections=150)
    time.sleep(2)
    calm = time.monotonic()
    time.sleep(PAUSES * (PAUSE + GAP))
    began, woke = time.monotonic(), []
    for _ in range(PAUSES):
        os.kill(leaf["pid"], signal.SIGSTOP)
        try:
            time.sleep(PAUSE)
        finally:
            os.kill(leaf["pid"], signal.SIGCONT)
        woke.append(time.monotonic())
        time.sleep(GAP)
    stream.stop()
control, outcomes = tally(stream.between(calm, began)), stream.between(began, time.monotonic())
print(f"without a pause: {control}\nwith pauses: {tally(outcomes)}")
need("all is well without a pause", set(control) == {"good"})
lost = [each for each in outcomes if word(each) != "good" and each.took < 0.5]
for at in woke:
    if near := [each.sent - at for each in lost if 0 <= each.sent - at < PAUSE + GAP]:
        print(f"  {len(near)} were sent from {min(near):.2f} to {max(near):.2f} s after a waking")
sys.exit(bool(lost))
