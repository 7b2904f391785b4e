""""Costly searches [...] never hold up others' ordinary batches."

Twelve labs share two cores with the other nodes. Each lab is started with `setsid`, as a daemon is, and Linux then schedules it as a group.
One researcher sends the widest searches, within their limits, beside 100 ordinary batches a second. Those must stay complete.
With `control`, nobody sends a costly search. It needs four cores and `kernel.sched_autogroup_enabled=1`, and its verdict rests on timing.
"""
import json
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.bulk_spectra import common_queries
from checks.harness.client import call
from checks.harness.nodes import all_well
from checks.harness.scene import staged, stop
from checks.harness.verdict import need

cores = sorted(os.sched_getaffinity(0))
need("there are four cores", len(cores) >= 4)
os.sched_setaffinity(0, cores[:2])
with staged("--labs", 12, "--spectra-per-lab", 60000, "--researchers", 100) as mesh, ThreadPoolExecutor(300) as pool:
    stop(mesh, *mesh.nodes("lab"))
    for node in mesh.nodes("lab"):
        node["pid"] = mesh.spawn(node["argv"], preexec_fn=os.setsid).pid
    all_well(mesh.nodes("lab"))
    os.sched_setaffinity(0, cores[2:])
    spectra = common_queries(400)
    small = [json.dumps({"spectra": random.sample(spectra, random.choice([1, 5, 20, 40]))}).encode() for _ in range(200)]
    wide = json.dumps({"spectra": spectra[:200], "k": 100, "precursor_da": 500, "fragment_da": 1, "deadline_ms": 8000}).encode()
    time.sleep(6)

    def ask(gateway, body, researcher):
        status, answer = call(mesh.layout["gateways"][gateway % 2] + "/v1/search", mesh.token(researcher), body)
        return answer["status"] if status == 200 else status

    def play(count, has_costly):
        began, ordinary = time.time(), []
        for number in range(count):
            time.sleep(max(0, began + number / 100 - time.time()))
            ordinary.append(pool.submit(ask, number, small[number % 200], 1 + number % 99))
            if has_costly and number % 25 == 0:
                pool.submit(ask, number // 25, wide, 0)
        return Counter(each.result() for each in ordinary)

    need("the mesh carries the ordinary load", play(500, False)["complete"] >= 495)
    outcomes = play(1500, "control" not in sys.argv)
print("broken:" if outcomes["complete"] < 1425 else "holds:", dict(outcomes))
sys.exit(outcomes["complete"] < 1425)
