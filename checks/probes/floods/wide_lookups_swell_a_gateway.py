"""limits.md: "A request's body, the room for its hits, and its answer until the client has taken it all count against its researcher. One researcher may hold
128 MiB, and all researchers together 384 MiB", and "No single client can stop a gateway". promises.md: an answer comes by the deadline, "or is refused
outright".

500 labs hold the same 2,000 common peptides. One researcher looks those up, four batches at a time, which is a quarter of what they may have under way.
Each answer has a million rows, and the gateway takes several times the memory that all researchers together may hold.
With `capped` the four batches are of four researchers, and the gateway may allocate 1 GiB, and must live.
With `many` the researcher sends the 16 batches that they may, and no reply may come over a second after its deadline.
With `control` only 25 of the labs are asked."""
import json
import resource
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import until_healthy
from checks.harness.processes import is_gone, memory_mb
from checks.harness.scene import crash, staged, start
from checks.harness.spectra import library, peptide_number
from checks.harness.verdict import need, until
from checks.harness.wire import exchange, message

LABS, SEQUENCES, AT_ONCE, DEADLINE_S = 500, 2000, 16 if "many" in sys.argv else 4, 5 if "many" in sys.argv else 60

with staged("--labs", LABS) as mesh:
    gateway, file = mesh.nodes("gateway")[0], library(range(SEQUENCES)).encode()
    with ThreadPoolExecutor(16) as curators:
        need("all labs take the library", all(curators.map(lambda lab: until("a receipt", lambda: mesh.deposit(lab, file) == 201), range(LABS))))
    crash(mesh, gateway)
    start(mesh, gateway, before=lambda: "capped" in sys.argv and resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30)))
    until_healthy(gateway)
    time.sleep(8)
    chosen = {"labs": [f"lab-{lab:04}" for lab in range(25)]} if "control" in sys.argv else {}
    before, end, seen, waits = memory_mb(gateway["pid"], "VmHWM"), time.monotonic() + 20, Counter(), [0.0]

    def look_up(count, researcher=0):
        body = json.dumps({"sequences": [peptide_number(number) for number in range(count)], "deadline_ms": 1000 * DEADLINE_S, **chosen}).encode()
        outcome = exchange(mesh.layout["gateways"][0], message("POST", "/v1/peptides", mesh.token(researcher), body), 70, time.time)
        seen[outcome["status"]] += 1
        waits.append(outcome["got"] - outcome["began"])
        return outcome["status"]

    def keep_asking(researcher):
        while time.monotonic() < end:
            time.sleep(0 if look_up(SEQUENCES, researcher) == 200 else 1)

    threads = [threading.Thread(target=keep_asking, args=[nth if "capped" in sys.argv else 0]) for nth in range(AT_ONCE)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    has_died, growth = is_gone(gateway["pid"]), memory_mb(gateway["pid"], "VmHWM") - before
    print(
        f"statuses {dict(seen)}; the longest wait was {max(waits):.1f} s of {DEADLINE_S};", "the gateway has died" if has_died else f"it grew by {growth} MiB"
    )
    need("a look-up of 50 sequences is answered", has_died or look_up(50) == 200)
sys.exit(has_died or growth > 384 or max(waits) > DEADLINE_S + 1)
