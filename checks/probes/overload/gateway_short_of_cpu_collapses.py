"""W294. promises.md: "When the mesh as a whole is full, gateways refuse batches at once", and every answer comes by its deadline or is refused.

A gateway has a part of one core, and raw batches come ever faster. Its peak is the highest rate at which 99% are good. At two and four times that
it must still complete 80% of the peak, and refuse the rest at once. With `alone` they are all one researcher's."""
import os
import sys

from checks.harness.nodes import is_well
from checks.harness.random_load import Load, word
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need, until

SECONDS, SETTLED = 7, 3
own, others, *senders = sorted(os.sched_getaffinity(0))
raw = queries(100, peak_count=300)


def outcome_of(rate):
    """The shares of the batches that were good, and that got neither an answer in time nor a refusal within a quarter of that."""
    load = Load(mesh, rate, raw, [0] if "alone" in sys.argv else None, seconds=SECONDS)
    outcomes = load.results.recv()
    began = min(one.sent for one in outcomes)
    later = [one for one in outcomes if one.sent > began + SETTLED]
    need("the load is offered", len(later) > 0.7 * rate * (SECONDS - SETTLED))
    good = sum(word(one) == "good" for one in later) / len(later)
    slow = sum(not one.status or one.took > (1 if one.status == 200 else 0.25) for one in later) / len(later)
    print(f"of {rate:.0f} batches a second {good * rate:.0f} were good, and {slow:.1%} had a slow reply")
    return good, slow


os.sched_setaffinity(0, [others])
with staged("--labs", 2, "--researchers", 3000) as mesh:
    fill(mesh, 3)
    gateway = mesh.nodes("gateway")[0]
    stop(mesh, gateway)
    start(mesh, gateway, before=lambda: (os.sched_setaffinity(0, [own]), os.nice(3)))
    mesh.spawn([sys.executable, "-c", "while True: pass"], preexec_fn=lambda: os.sched_setaffinity(0, [own]))
    until("the gateway is back", lambda: is_well(gateway))
    os.sched_setaffinity(0, senders)
    peak = 50
    while outcome_of(peak * 1.5)[0] >= 0.99:
        peak *= 1.5
    while outcome_of(peak * 1.1)[0] >= 0.99:
        peak *= 1.1
    past = {multiple: outcome_of(multiple * peak) for multiple in (2, 4)}
sys.exit(any(multiple * good < 0.8 or slow > 0.02 for multiple, (good, slow) in past.items()))
