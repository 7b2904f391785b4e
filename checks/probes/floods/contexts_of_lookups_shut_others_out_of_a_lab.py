"""limits.md: a look-up is costly, and the replies to costly searches "go out in pieces between the ordinary ones", so they "never make an ordinary batch wait".

A lab has one peptide in 1,000 deposits, each with a context of its own. A look-up's reply counts as short if its forms are, although its contexts take 500
KB. One researcher looks the peptide up with `context`, as the command always does, 8 at a time. The replies fill the lab's link of 20 Mbit/s, and another
researcher's default searches lack the lab. With `control` each look-up also names a sequence of 5 KB of forms. Its reply is then longer, but goes out in
pieces."""
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from checks.harness.client import call
from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import await_count, fill
from checks.harness.verdict import need
from checks.probes.kits.flood_kit import good_share_beside

CONTEXT = {field: field.ljust(120, "x") for field in ("organism", "tissue", "disease", "instrument")}

with staged("--labs", 4, "--guarded", "--network-faults") as mesh:
    fill(mesh)
    deposit = lambda nth: mesh.at_lab(0, "/v1/deposits?" + urlencode({**CONTEXT, "dataset": nth}), entry("AEFVEVTK", 461.7477 + nth / 10**5))[0] in (200, 201)
    with ThreadPoolExecutor(16) as threads:
        need("all deposits are saved", all(threads.map(deposit, range(1000))))
    need("the forms are saved", mesh.deposit(0, b"".join(entry(f"PEPTIDEWWK[INFO:{nth}]", 650.8141) for nth in range(250))) == 201)
    await_count(mesh, "lab-0000", 1002)
    set_faults(mesh, slow_links(["lab-0000"], 20))

    def beside(sequences):
        request = json.dumps({"sequences": sequences, "context": True, "deadline_ms": 10000}).encode()
        share = good_share_beside(mesh, sequences, lambda: call(mesh.layout["gateways"][0] + "/v1/peptides", mesh.token(0), request)[0], 8)
        time.sleep(4)
        return share

    need("the other researcher is served beside the longer replies", beside(["AEFVEVTK", "PEPTIDEWWK"]) >= 0.9)
    sys.exit("control" not in sys.argv and beside(["AEFVEVTK"]) < 0.8)
