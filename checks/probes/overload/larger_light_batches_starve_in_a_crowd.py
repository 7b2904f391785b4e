"""slow-labs.md: in a full mesh, "`admitted_share` is the share of a light researcher's batches that it admits". Light researchers are still served.

N12. A light crowd sends twice what the links carry, in batches of 10 spectra, and 16 spectra a second each. Four others send batches of 20, and only
14 spectra a second each. They must get about the crowd's share. With `control` their batches have 10 spectra too."""
import sys
import time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 4, "--network-faults", "--researchers", 64) as mesh:
    mesh.kill(mesh.node("leaf-0-1"))  # The limit is for each connection, so a second leaf would double it.
    fill(mesh)
    set_faults(mesh, slow_links([lab["name"] for lab in mesh.nodes("lab")], 1))
    crowd = Stream(mesh, range(60), {"spectra": queries(10)}, rate=98, connections=96)
    time.sleep(5)
    others = Stream(mesh, range(60, 64), {"spectra": queries(10 if "control" in sys.argv else 20)}, rate=2.9, connections=4)
    time.sleep(34)
    crowd.stop()
    others.stop()
small, larger = (stream.between(others.began + 3, others.began + 33) for stream in (crowd, others))
print(f"the crowd: {tally(small)}\nthe others: {tally(larger)}")
need("the links carry some of the batches, and not most", 0.3 < good_share(small) < 0.8)
sys.exit(good_share(larger) < good_share(small) / 2)
