"""limits.md: "If a lab's link is thin", a batch with a long deadline "waits at the leaf, and batches with the usual deadline pass it"; costly searches
"never make an ordinary batch wait".

The leaf's window counts a look-up of 2,000 sequences as one spectrum, though it has the bytes of over a hundred. One researcher sends such look-ups with a
deadline of 10 s, 16 at a time, which is their limit. They all go out on a lab's link of 2 Mbit/s at once, and another researcher's default searches lack
the lab. With `control` the first researcher sends searches of 200 spectra in the same way, which have more bytes."""
import json
import sys
import time

from checks.harness.client import call
from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import peptide_number, queries
from checks.harness.users import fill
from checks.harness.verdict import need
from checks.probes.kits.flood_kit import good_share_beside

with staged("--labs", 4, "--guarded", "--network-faults") as mesh:
    fill(mesh)
    set_faults(mesh, slow_links(["lab-0000"], 2))

    def beside(researcher, path, request):
        body = json.dumps({**request, "deadline_ms": 10000}).encode()
        share = good_share_beside(mesh, path, lambda: call(mesh.layout["gateways"][0] + path, mesh.token(researcher), body)[0], 16)
        time.sleep(5)
        return share

    need("the other researcher is served beside searches", beside(2, "/v1/search", {"spectra": queries(200), "min_score": 0.3}) >= 0.9)
    sys.exit("control" not in sys.argv and beside(3, "/v1/peptides", {"sequences": [peptide_number(nth) for nth in range(2000)]}) < 0.8)
