"""slow-labs.md: "Batches are refused only when the mesh as a whole is full". Five seconds after a fault, a load is refused no more than without it.

N14. One researcher sends eight batches of 50 spectra together, twice a second, and all are answered. Then the labs' links are slow for 10 s.
`control` leaves the fault out."""
import sys
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import need

HEALTHY, FAULTY = 3.6, 0.5
"""In Mbit/s."""

with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    mesh.kill(mesh.node("leaf-0-1"))  # The limit is for each connection, so a second leaf would double it.
    fill(mesh)
    set_faults(mesh, slow_links(labs := mesh.nodes("lab"), HEALTHY))
    time.sleep(1)
    streams = [Stream(mesh, [0], request, rate=2, connections=3) for request in [{"spectra": queries(50)}] * 8]
    time.sleep(15)
    set_faults(mesh, slow_links(labs, HEALTHY if "control" in sys.argv else FAULTY))
    time.sleep(10)
    set_faults(mesh, slow_links(labs, HEALTHY))
    ended = time.monotonic()
    time.sleep(30)
    for stream in streams:
        stream.stop()
before, after = ([one for stream in streams for one in stream.between(ended + start, ended + end)] for start, end in [(-25, -11), (5, 29)])
last = max((one.sent - ended for stream in streams for one in stream.outcomes if one.status != 200), default=0)
print(f"before the fault: {tally(before)}\nfrom 5 to 29 s after it: {tally(after)}\nthe last refusal came after {last:.1f} s")
need("the mesh carries the load", good_share(before) == 1)
sys.exit(last > 6)
