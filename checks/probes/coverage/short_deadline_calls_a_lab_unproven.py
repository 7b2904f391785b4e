"""promises.md: a lab is `unproven` only if the directory is silent or has just restarted, and "with replicas, another answers".
The directory is healthy throughout. Two nodes of a lab of three are dead, and each gateway is asked with a deadline of 500 ms. With `control`, only one is."""
import json, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import until

with staged("--labs", 1, "--lab-replicas", 3, "--wan", "global") as mesh, ThreadPoolExecutor(8) as pool:
    until("the lab takes a deposit", lambda: mesh.deposit(0, entry("LVNELTEFAK")) == 201)
    time.sleep(10)
    for node in mesh.nodes("lab")[:1 if "control" in sys.argv else 2]:
        mesh.kill(node)
    time.sleep(6)

    def ask(gateway, deadline_ms):
        query = {"spectra": [{"precursor_mz": PRECURSORS["LVNELTEFAK"], "charge": 2, **PEAKS}], "deadline_ms": deadline_ms}
        status, answer = call(gateway + "/v1/search", mesh.token(0), json.dumps(query).encode())
        return answer["coverage"]["missing"].get("lab-0000", "covered") if status == 200 else status

    outcomes = {deadline: Counter(pool.map(ask, mesh.layout["gateways"] * 10, [deadline] * 80)) for deadline in (1000, 500)}
    print({deadline: dict(counts) for deadline, counts in outcomes.items()})
sys.exit(any(counts["unproven"] for counts in outcomes.values()))
