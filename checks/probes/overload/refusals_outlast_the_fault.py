"""promises.md ends: "Five seconds after a fault ends, its labs are covered again", and batches are refused only "when the mesh as a whole
is full". A gateway's cut falls by at most 0.25 a second from as high as 5, so after the labs' links have been slow for a while it goes on
refusing an idle mesh for about 10 s. The simulation's test of this had 5 s, was eased to 10, and was never restored."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.streams import load, outcomes
from checks.harness.verdict import unstaged

with staged("--labs", 8, "--spectra-per-lab", 100000, "--researchers", 33, "--network-faults") as mesh, load(mesh, 20, 50) as seen:
    start = time.monotonic()
    time.sleep(8)
    print("control, undisturbed:", dict(before := outcomes(seen, start + 3, start + 7)))
    if before["complete"] < 0.9 * before.total():
        unstaged("the mesh does not carry the load")
    set_faults(mesh, slow_links(mesh.nodes("lab"), 0.05))  # One of the faults of `chaos`, at all labs.
    time.sleep(40)
    set_faults(mesh)
    end = time.monotonic()
    time.sleep(21)
    for second in range(-5, 20, 5):
        print(f"{second} to {second + 5} s after the fault's end:", dict(outcomes(seen, end + second, end + second + 5)))
    after = outcomes(seen, end + 5, end + 10)
sys.exit(after["complete"] < 0.9 * after.total())
