"""The mesh's limit: the highest rate at which 95% of the main load's batches are complete within a second."""
import time
from itertools import pairwise

from .history import LIGHT

SHARES = [0.25, 0.7, 0.9]
REST = 6  # After a measurement, which ends in an overload. Nothing may be refused for that from 5 s on.
BEARABLE = 0.7  # Up to this share, most batches must be complete again once the faults are over.


def carries(shared, rate):
    """It has two tries."""
    shared.rate.value = rate
    for _ in range(2):
        time.sleep(0.7)
        offered, good = shared.offered.value, shared.good.value
        time.sleep(2)
        offered, good = shared.offered.value - offered, shared.good.value - good
        if good >= 0.95 * offered - 3 and offered >= 1.6 * rate - 10:
            return True
    return False


def rising(shared):
    """In steps of 30%."""
    rate, passed = 20, 10
    while rate < 5000 and carries(shared, rate):
        passed, rate = rate, rate * 1.3
    return passed


def falling(shared, rate):
    """In steps of 15%, which are finer so as to give away little."""
    while rate > 10 and not carries(shared, rate):
        rate /= 1.15
    return rate


def settle(faults, limit):
    faults.limit = limit
    faults.record.note("limit", batches_per_s=limit)
    print(f"the mesh carries {limit:.0f} batches a second", flush=True)
    faults.load(SHARES[0])
    time.sleep(REST)


def measure_again(faults, share):
    """A lab's history grows, and slows it. The calm after an episode is judged by the limit from before that episode's faults."""
    if share > LIGHT:
        faults.record.note("load", share=9, pressed=True)
        settle(faults, falling(faults.shared, faults.limit))


def kept(h):
    """Measuring again must not hide what faults have cost for good. The mesh must still carry half of a bearable load, as in a calm."""
    for (_, before), (at, after) in pairwise((each["at"], each["batches_per_s"]) for each in h.of("limit")):
        if after < BEARABLE / 2 * before:
            yield "LIV-1", "the mesh lost most of its capacity", at, f"{after:.0f} batches a second, of {before:.0f} at the last measurement"
