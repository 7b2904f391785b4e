"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others"; a search that costs a lab over 10 ms "starts again as a costly
one", and those "never make an ordinary batch wait". context.md: "Guarded labs accept any filter".

A guarded lab has 20,000 deposits, each with a `dataset` of its own. Each new `where` is compared with all of them, value by value, on the thread that has
the lab's sockets, and nothing interrupts that or counts it as an overrun. One researcher who is not trusted sends 40 single spectra a second, which is
light use, each with another filter of 64 values. Another researcher's default searches then lack the lab. With `control` the filter is as long, but always
the same."""
import json
import random
import string
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, peptide_entry
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import await_count
from checks.harness.verdict import need

DEPOSITS, RATE, SECONDS = 20_000, 40, 16
SPECTRA = [{"precursor_mz": peptide_entry(5)[1], "charge": 2, **PEAKS}]

with staged("--labs", 1, "--guarded") as mesh:
    deposit = lambda nth: any(mesh.at_lab(0, f"/v1/deposits?name=a.mgf&dataset=run-{nth}", peptide_entry(nth)[2])[0] in (200, 201) for _ in range(5))
    with ThreadPoolExecutor(24) as threads:
        need("all deposits are saved", all(threads.map(deposit, range(DEPOSITS))))
    await_count(mesh, "lab-0000", DEPOSITS)

    def beside(is_changing):
        began = time.monotonic()

        def search(nth):
            time.sleep(max(0, began + nth / RATE - time.monotonic()))
            rng = random.Random(nth if is_changing else 0)
            values = ["|".join(rng.choices(string.ascii_lowercase, k=60)) for _ in range(64)]
            call(mesh.layout["gateways"][0] + "/v1/search", mesh.token(0), json.dumps({"spectra": SPECTRA, "where": {"dataset": values}}).encode(), timeout=3)

        with ThreadPoolExecutor(48) as threads:
            threads.map(search, range(RATE * SECONDS))
            time.sleep(3)
            other = Stream(mesh, [1], {"spectra": SPECTRA}, rate=10, connections=20, longest=SECONDS - 4)
        other.stop()
        print(f"beside {'changing filters' if is_changing else 'one filter'}, another researcher gets {tally(other.outcomes)}", flush=True)
        return good_share(other.outcomes)

    need("the other researcher is served beside one filter", beside(False) >= 0.95)
    sys.exit("control" not in sys.argv and beside(True) < 0.9)
