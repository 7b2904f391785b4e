"""The contract: a batch is good when it "covers every healthy lab, and arrives within 1 s". The `global` WAN has round trips of up to 250 ms.

A researcher is 200 ms from the gateway, and sends a full batch with `min_score` 0.7 on a new connection, without gzip. No fault is made. The body needs three
round trips, and the gateway has stopped waiting for labs by then, to keep time for a long answer. It sends 4 KB that cover no lab.
0.5.0 covers both labs, and takes no longer. With `control` the round trip is 120 ms."""
import json
import sys
import time
from contextlib import closing

from checks.harness.nodes import setting
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import candidates, queries
from checks.harness.verdict import need, until
from checks.harness.wire import TimedLink, exchange, is_whole, message, parse
from checks.probes.kits.far_line import FAR, lay_line

ROUNDS = 4

lay_line(round_trip=0.12 if "control" in sys.argv else 0.2)
with staged("--labs", 2) as mesh:
    need("the labs take their libraries", all(mesh.deposit(lab, candidates(100, lab)) == 201 for lab in range(2)))
    gateway = mesh.nodes("gateway")[0]
    port = int(setting(gateway, "http_listen").split(":")[1])
    reconfigure(mesh, gateway, http_listen=f"0.0.0.0:{port}")  # Off loopback it serves TLS.
    request = message("POST", "/v1/search", mesh.token(0), json.dumps({"spectra": queries(200), "min_score": 0.7}).encode())
    until("the gateway is back", lambda: exchange(f"https://127.0.0.1:{port}", request, 5, time.time)["status"] == 200)
    time.sleep(3)

    def covered():
        with closing(TimedLink(f"https://{FAR}:{port}", 5)) as link:
            sent, reply = time.time(), bytearray()
            link.send(request)
            while not is_whole(reply) and (data := link.receive()) is not None:
                reply += data
        outcome = parse(bytes(reply))
        coverage = outcome["body"]["coverage"] if outcome.get("status") == 200 else None
        print(outcome.get("status"), f"with {len(reply)} bytes after {link.came - sent:.3f} s; missing:", coverage and coverage["missing"])
        return len(coverage["covered"]) if coverage and link.came - sent < 1 else None

    counts = [covered() for _ in range(ROUNDS)]
need("most batches are answered in time", counts.count(None) < ROUNDS // 2)
sys.exit(counts.count(0) > ROUNDS // 2)
