"""COV-5: a reason in `missing` is true. A lab on a thin link is `overloaded` for some batches. Then one of its leaves stops hearing it.
It goes on answering by the other, and yet batches call it `stalled`."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, tally
from checks.harness.users import fill
from checks.harness.verdict import need

STALLED, OVERLOADED = "lacks a lab: stalled", "lacks a lab: overloaded"

with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    set_faults(mesh, thin := slow_links(["lab-0000"], 1))
    stream = Stream(mesh, [0], {"spectra": queries(10)}, rate=120, connections=120)
    time.sleep(8)
    before = tally(stream.between(stream.began + 4, stream.began + 7))
    need("the lab is overloaded, and not stalled", OVERLOADED in before and STALLED not in before)
    began = time.monotonic()
    for leaf in [node["name"] for node in mesh.nodes("aggregator") if node["name"].startswith("leaf")]:
        set_faults(mesh, thin + f'[[cuts]]\nfrom = ["lab-0000"]\nto = ["{leaf}"]\n')
        time.sleep(4)
        set_faults(mesh, thin)
        time.sleep(5)
    stream.stop()
print(after := tally(stream.between(began, time.monotonic())))
sys.exit(STALLED in after)
