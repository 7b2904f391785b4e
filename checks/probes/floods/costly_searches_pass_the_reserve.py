"""With full memory, "deposits get 503 and searches go on". "Costly searches ... never hold up others' ordinary batches."

A lab with a limit of 250 MB takes deposits until it refuses them. Then 32 researchers keep 8 wide batches each under way at 16 gateways for 20 s, within
every limit. The node's resident memory must stay under its limit, which a container would enforce by killing it. It may be `overloaded` for some of them,
but not for all. With `control` the searches are ordinary ones."""
import json
import resource
import sys
import threading
import time
from collections import Counter

from checks.harness.bulk_spectra import common_queries, write_mgf
from checks.harness.client import call
from checks.harness.processes import is_gone, memory_mb
from checks.harness.scene import end_node, staged, start
from checks.harness.users import await_complete
from checks.harness.verdict import need, unstaged

LIMIT_MB, GATEWAYS, RESEARCHERS = 250, 16, 32
OPTIONS = {} if "control" in sys.argv else {"k": 100, "distinct": "spectrum", "precursor_da": 100}
sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 1, "--gateways-per-region", GATEWAYS, "--researchers", RESEARCHERS) as mesh:
    end_node(lab := mesh.nodes("lab")[0])
    start(mesh, lab, before=lambda: resource.setrlimit(resource.RLIMIT_RSS, (LIMIT_MB << 20,) * 2))
    await_complete(mesh)
    statuses = []
    while len(statuses) < 60 and (len(statuses) < 4 or 201 in statuses[-4:]):
        statuses.append(mesh.deposit(0, write_mgf(mesh.folder / "next.mgf", 10_000, len(statuses), peaks=50).read_bytes()))
        time.sleep(0 if statuses[-1] == 201 else 2)
    need("the lab is full", 201 in statuses and statuses[-1] == 503)
    print(f"{statuses.count(201)} deposits of 10,000 spectra, and {memory_mb(lab['pid'], 'RssAnon')} MB at rest")
    body, seen, end = json.dumps({"spectra": common_queries(200), "deadline_ms": 40000, **OPTIONS}).encode(), Counter(), time.monotonic() + 20

    def ask(nth):
        while time.monotonic() < end:
            status, answer = call(mesh.layout["gateways"][nth % GATEWAYS] + "/v1/search", mesh.token(nth // 8), body, timeout=45)
            seen[answer["coverage"]["missing"].get("lab-0000", "covered") if status == 200 and answer else status] += 1
            time.sleep(1)

    threads, peak = [threading.Thread(target=ask, args=[nth]) for nth in range(8 * RESEARCHERS)], 0
    [it.start() for it in threads]
    while any(it.is_alive() for it in threads):
        peak = max(peak, memory_mb(lab["pid"], "RssAnon"))
        time.sleep(0.02)
    print(f"answers: {dict(seen)}. The node took up to {peak} of its {LIMIT_MB} MB. It has ended: {(has_ended := is_gone(lab['pid']))}")
sys.exit(peak > LIMIT_MB or has_ended or not seen["covered"])
