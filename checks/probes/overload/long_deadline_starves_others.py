"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others"; slow-labs.md: who sends over 500 spectra a second is "shed
before those of researchers who send less". One researcher who sends standard searches with a long `deadline_ms` fills a lab's queue unnoticed,
since a delay is measured against the request's own deadline: no cut begins, and it is the light researcher's batches that lose the lab."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged, until


def compare(mesh, heavy_request, connections):
    """The light researcher's share of complete answers, while the heavy one sets a deadline of 1 s and of 60 s."""
    shares = []
    for deadline_ms in 1000, 60000:
        heavy, began = Stream(mesh, [0], {**heavy_request, "deadline_ms": deadline_ms}, connections=connections), time.monotonic()
        time.sleep(3)
        light = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=12)
        time.sleep(13)
        light.stop()
        heavy.stop()
        time.sleep(3)
        shares.append(good_share(seen := light.between(began + 8, began + 15)))
        print(f"  heavy researcher with deadline_ms {deadline_ms}: {tally(heavy.between(began + 8, began + 15))}\n    light researcher: {tally(seen)}", flush=True)
    return shares


print("one lab of four has a link of 10 Mbit/s; 64 batches at once")
with staged("--labs", 4, "--guarded", "--set", "lab.daily_budget=1000000000", "--network-faults") as mesh:
    fill(mesh)
    set_faults(mesh, slow_links(["lab-0000"], 10))
    by_link = compare(mesh, {"spectra": queries(200)}, 64)

print("one lab of four is large, and has one search thread; 48 batches at once")
with staged("--labs", 4, "--guarded", "--set", "lab.daily_budget=1000000000", "--set", "lab.search_threads=1") as mesh:
    fill(mesh)
    until("the large deposit is taken", lambda: mesh.deposit(0, candidates(30000, 99)) == 201)
    until("it is searched", lambda: mesh.search(queries(1))[1]["coverage"]["covered"].get("lab-0000") == 2)
    by_cpu = compare(mesh, {"spectra": queries(200), "fragment_da": 0.5}, 48)

staged_well = [shares for shares in (by_link, by_cpu) if shares[0] >= 0.85]
if not staged_well:
    unstaged("the light researcher lost the lab even in the control")
sys.exit(any(with_long_deadline < 0.8 for _, with_long_deadline in staged_well))
