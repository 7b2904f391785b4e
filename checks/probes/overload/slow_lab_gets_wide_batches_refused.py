"""LIV-7: a slow lab costs only its own coverage, and nobody is refused for it. A researcher sends wide standard searches with a deadline of 5 s, which the mesh
carries with ease. Then one lab's link becomes thin. The batches wait for it and keep their turns at the gateway, so that the next ones get 429."""
import sys, time

from checks.harness.faults import set_faults, slow_links
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import need

WIDE = {"spectra": queries(200, 1), "isotope_errors": [0, 1, 2], "fragment_da": 0.5, "deadline_ms": 5000}


def is_refused(rate):
    with staged("--labs", 4, "--network-faults", "--set", "lab.daily_budget=1000000000") as mesh:
        fill(mesh)
        stream = Stream(mesh, [0], WIDE, rate=rate, connections=6 * rate)
        time.sleep(6)
        need("the mesh carries the load", good_share(stream.between(stream.began + 2, stream.began + 5)) == 1)
        set_faults(mesh, slow_links(["lab-0000"], 1))
        time.sleep(15)
        stream.stop()
    print(f"{rate} batches a second:", tally(stream.between(stream.began + 6, stream.began + 21)))
    return any(outcome.status == 429 for outcome in stream.outcomes)


sys.exit(any([is_refused(rate) for rate in (7, 20)]))
