"""promises.md: "Five seconds after a fault ends, its labs are covered again"; slow-labs.md: "Batches are refused only when the mesh as a whole is full".
One researcher begins to send 6,000 spectra a second, which the mesh carries with ease, just as the labs' links get slow for a moment. The cut that follows
stops only heavy researchers, and nothing is known of such a load from before. So it is not lifted on trial, and falls by only 0.25 a second."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 6, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
    fill(mesh)
    stream = Stream(mesh, [0], {"spectra": queries(200, peak_count=10)}, rate=30, connections=48)
    time.sleep(1)
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 0.5))
    time.sleep(3)
    set_faults(mesh)
    ended = time.monotonic()
    time.sleep(26)
    stream.stop()
    for start in range(0, 24, 2):
        print(f"{start} to {start + 2} s after it:", tally(stream.between(ended + start, ended + start + 2)))
if good_share(stream.between(ended + 20, ended + 24)) < 0.98:
    unstaged("the mesh does not carry the load")
sys.exit(good_share(stream.between(ended + 5, ended + 9)) < 0.95)
