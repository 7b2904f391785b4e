"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright."

A researcher is 100 ms from the gateway, there and back, and one lab stalls, so each batch runs to its cut-off. The answer must reach the researcher's
machine within its deadline of 400 ms from the request's leaving it, by the kernel's stamp. With `control` the round trip is 4 ms."""
import json
import sys
import time
from contextlib import closing

from checks.harness.nodes import paused, setting
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import queries
from checks.harness.verdict import need, until
from checks.harness.wire import TimedLink, exchange, is_whole, message, parse
from checks.probes.kits.far_line import FAR, lay_line

ROUNDS, DEADLINE_S = 4, 0.4

lay_line(round_trip=0.004 if "control" in sys.argv else 0.1)
with staged("--labs", 2, "--lab-sizes", "2x20000") as mesh:
    gateway = mesh.nodes("gateway")[0]
    port = int(setting(gateway, "http_listen").split(":")[1])
    reconfigure(mesh, gateway, http_listen=f"0.0.0.0:{port}")  # Off loopback it serves TLS.
    request = message("POST", "/v1/search", mesh.token(0), json.dumps({"spectra": queries(4), "deadline_ms": 1000 * DEADLINE_S}).encode())
    until("the gateway is back", lambda: exchange(f"https://127.0.0.1:{port}", request, 5, time.time)["status"] == 200)

    def search():
        time.sleep(3)
        with closing(TimedLink(f"https://{FAR}:{port}", 5)) as link, paused(mesh.node("lab-0000")):
            link.send(request)
            sent, reply = time.time(), bytearray()
            while not is_whole(reply) and (data := link.receive()) is not None:
                reply += data
            print(status := parse(bytes(reply)).get("status"), f"with {len(reply)} bytes after {link.came - sent:.3f} s")
            return status, link.came - sent

    answered = [took for status, took in (search() for _ in range(ROUNDS)) if status == 200]
need("most batches are answered, near their cut-off", sum(took > DEADLINE_S / 2 for took in answered) > ROUNDS // 2)
sys.exit(max(answered) > DEADLINE_S)
