"""LIV-1: a lab that no fault touched is covered by good batches. Gateways on the `global` WAN are paused for 9 s. Batches with a deadline that suffices at
rest then wait for the read that ends the waking, and then for one of their own, and lack far labs as `deadline`. The argument is the pause, and 6 is the control."""
import json, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need

BODY = json.dumps({"spectra": queries(1), "deadline_ms": 640}).encode()

with staged("--labs", 8, "--wan", "global") as mesh, ThreadPoolExecutor(200) as pool:
    fill(mesh)
    time.sleep(3)

    def ask(gateway):
        status, answer = call(gateway + "/v1/search", mesh.token(0), BODY)
        return "/".join(sorted(set(answer["coverage"]["missing"].values()))) or "all labs" if status == 200 else "refused"

    def burst():
        asked = []
        for _ in range(6):
            asked += [pool.submit(ask, gateway) for gateway in mesh.layout["gateways"]]
            time.sleep(0.02)
        return Counter(each.result() for each in asked)

    burst()
    time.sleep(2)
    at_rest, woken = Counter(), Counter()
    for _ in range(4):
        at_rest += burst()
        with paused(*mesh.nodes("gateway")):
            time.sleep(int(sys.argv[1]) if sys.argv[1:] else 9)
        woken += burst()
        time.sleep(3)
print(f"at rest: {dict(at_rest)}; woken: {dict(woken)}")
need("the deadline suffices at rest", at_rest["deadline"] <= 5)
sys.exit(woken["deadline"] > 15)
