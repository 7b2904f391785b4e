""""Gateways count answers, refusals and missing labs truly."

A gateway is stopped for moments, so that some answers are ready in time and cannot be written in time. Clients get 503 for those, and the
gateway must count them as refusals. With `control`, it is never stopped.
"""
import json
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.nodes import metric, paused
from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.verdict import need, until

with staged("--labs", 1, "--researchers", 16) as mesh, ThreadPoolExecutor(16) as pool:
    gateway = mesh.nodes("gateway")[0]
    until("a receipt", lambda: mesh.deposit(0, candidates(20)) == 201)
    counted = lambda: [int(metric(gateway, f"batches_{what}_total")) for what in ("answered", "refused")]
    body, before, end = json.dumps({"spectra": queries(1), "deadline_ms": 60}).encode(), counted(), time.time() + 40

    def keep_asking(researcher):
        statuses = Counter()
        while time.time() < end:
            statuses[call(gateway["status_url"] + "/v1/search", mesh.token(researcher), body, timeout=20)[0]] += 1
        return statuses

    asking = [pool.submit(keep_asking, researcher) for researcher in range(16)]
    while time.time() < end and "control" not in sys.argv:
        time.sleep(random.uniform(0.01, 0.04))
        with paused(gateway):
            time.sleep(0.07)
    got = sum((each.result() for each in asking), Counter())
    time.sleep(1)
    answered, refused = (now - then for now, then in zip(counted(), before))
    need("every request got a status", set(got) <= {200, 429, 503})
    need("there were refusals", got[503] or "control" in sys.argv)
    is_broken = (answered, refused) != (got[200], got[429] + got[503])
    print("broken:" if is_broken else "holds:", f"clients got {dict(got)}, and the gateway counts {answered} answered and {refused} refused")
    sys.exit(is_broken)
