"""REMOVE-1: after a confirmed withdrawal, hits stop within 10 s. FOLLOW-2: a batch is searched anew after a withdrawal that touches it.

A round of 20 batches takes 20 s, through a proxy that delays each by 1 s. After the first batch, the lab withdraws the deposit of that batch's match.
The match must not be printed more than 10 s later. `control`: the proxy delays by 0.1 s.
"""

import threading
import time

from checks.harness.verdict import need
from checks.probes.kits.follow_kit import followed
from checks.probes.kits.science_kit import CONTROL, conclude

is_held = threading.Event()


def lets_pass(number, _):
    if number == 2:
        is_held.set()
    time.sleep(0.1 if CONTROL else 1)
    return True


with followed(1999, lets_pass) as (mesh, _, follow):
    running, lines = follow(), []
    (reader := threading.Thread(target=lambda: lines.extend((time.monotonic(), line) for line in running.stdout))).start()
    need("the second batch is sent", is_held.wait(20))
    need("the deposit is withdrawn", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] in (200, 204))
    withdrawn = time.monotonic()
    reader.join()
    need("the round is complete", running.wait() == 0)
print([(round(at - withdrawn, 1), line) for at, line in lines])
conclude(*(f"a match is printed {at - withdrawn:.0f} s after its deposit was withdrawn" for at, _ in lines if at - withdrawn > 10))
