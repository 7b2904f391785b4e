"""promises.md: "Five seconds after a fault ends, its labs are covered again"; slow-labs.md: "Batches are refused only when the mesh as a whole is full".
The labs' links are slow for 12 s, under a load that takes a few percent of one core. Afterwards the delay is zero at once, but a cut may fall by only
0.25 a second at a gateway, so batches are still refused 8 to 14 s later."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged

with staged("--labs", 6, "--network-faults", "--researchers", 16) as mesh:
    fill(mesh)
    stream, began = Stream(mesh, range(16), {"spectra": queries(5)}, rate=150, connections=160), time.monotonic()
    time.sleep(5)
    print("before the fault:", tally(before := stream.between(began + 1, began + 4)))
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 0.05))
    time.sleep(12)
    set_faults(mesh)
    ended = time.monotonic()
    time.sleep(22)
    stream.stop()
    for start in range(0, 20, 2):
        print(f"{start} to {start + 2} s after it:", tally(stream.between(ended + start, ended + start + 2)))
if good_share(before) < 0.98:
    unstaged("the mesh did not carry the load before the fault")
sys.exit(good_share(stream.between(ended + 6, ended + 10)) < 0.95)
