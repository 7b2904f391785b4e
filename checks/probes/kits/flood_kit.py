"""One researcher floods, and another's batches are counted."""
import gzip
import struct
import threading
import time
import zlib
from contextlib import contextmanager

from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally, word

EMPTY_BLOCK = bytes.fromhex("04c181812447100421ff1d96fe76ba3200")
"""A dynamic block that is not the last, with codes of up to 10 bits, and nothing but its end."""


def with_empty_blocks(body, size):
    """Sound gzip of about that size."""
    packer = zlib.compressobj(wbits=-15)
    return (gzip.compress(b"")[:10] + EMPTY_BLOCK * ((size - len(body)) // len(EMPTY_BLOCK)) + packer.compress(body) + packer.flush()
            + struct.pack("<II", zlib.crc32(body), len(body)))


@contextmanager
def repeating(step, connections, until):
    def repeat():
        while time.monotonic() < until:
            step()

    threads = [threading.Thread(target=repeat) for _ in range(connections)]
    for thread in threads:
        thread.start()
    yield
    for thread in threads:
        thread.join()


def timely_share_beside(mesh, name, post, flooders, seconds, request, **stream):
    """Each flooder pauses for 0.1 s after each `post`. The other researcher begins 2 s later."""
    with repeating(lambda: (post(), time.sleep(0.1)), flooders, time.monotonic() + seconds):
        time.sleep(2)
        other = Stream(mesh, [1], request, **stream)
    other.stop()
    late = sum(outcome.took > 1 for outcome in other.outcomes)
    print(f"beside {name}, another researcher gets {tally(other.outcomes)}, {late} of them after the deadline", flush=True)
    return sum(word(outcome) == "good" and outcome.took <= 1 for outcome in other.outcomes) / len(other.outcomes)


def good_share_beside(mesh, name, ask, connections):
    """`ask` gives a status. For 14 s, each connection pauses only after a refusal."""
    began, statuses = time.monotonic(), []

    def step():
        statuses.append(status := ask())
        time.sleep(0 if status == 200 else 0.5)

    with repeating(step, connections, began + 14):
        other = Stream(mesh, [1], {"spectra": queries(2, 1)}, rate=10, connections=12, longest=14)
    other.stop()
    print(f"beside {statuses.count(200)} answers of {name}, another researcher gets {tally(seen := other.between(began + 3, began + 13))}", flush=True)
    return good_share(seen)
