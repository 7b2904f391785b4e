"""The mesh's limit: the highest rate at which 95% of the main load's batches are complete within a second."""
import time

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


def measure_again(faults):
    """A lab's history grows, and slows it. The calm after an episode is judged by the limit from before that episode's faults."""
    faults.record.note("load", share=9, pressed=True)
    settle(faults, falling(faults.shared, faults.limit))


def kept(h):
    """Measuring again must hide no lasting loss, even one that builds up. So the mesh must carry half of the load that was bearable at first."""
    (_, first), *later = ((each["at"], each["batches_per_s"]) for each in h.of("limit"))
    for at, limit in later:
        if limit < BEARABLE / 2 * first:
            yield "LIV-1", "the mesh lost most of its capacity", at, f"{limit:.0f} batches a second, of {first:.0f} at first"
