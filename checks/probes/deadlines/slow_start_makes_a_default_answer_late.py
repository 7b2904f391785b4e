"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright."

A researcher is 120 ms from the gateway, on a line with no loss and no limit on its rate. They send a default batch of 200 spectra on a new connection,
without gzip. No fault is made. The gateway knows how many round trips its answer of 270 KB needs, and sends it although those end after the deadline.
The time runs from the request's leaving, after the handshake, to the kernel's stamp on the answer. With `control` the round trip is 60 ms."""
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

lay_line(round_trip=0.06 if "control" in sys.argv else 0.12)
with staged("--labs", 2) as mesh:
    need("the labs take their libraries", all(mesh.deposit(lab, candidates(100, lab)) == 201 for lab in range(2)))
    gateway = mesh.nodes("gateway")[0]
    port = int(setting(gateway, "http_listen").split(":")[1])
    reconfigure(mesh, gateway, http_listen=f"0.0.0.0:{port}")  # Off loopback it serves TLS.
    request = message("POST", "/v1/search", mesh.token(0), json.dumps({"spectra": queries(200)}).encode())
    until("the gateway is back", lambda: exchange(f"https://127.0.0.1:{port}", request, 5, time.time)["status"] == 200)
    time.sleep(3)

    def search():
        with closing(TimedLink(f"https://{FAR}:{port}", 5)) as link:
            sent, reply = time.time(), bytearray()
            link.send(request)
            while not is_whole(reply) and (data := link.receive()) is not None:
                reply += data
        print(status := parse(bytes(reply)).get("status"), f"with {len(reply)} bytes after {link.came - sent:.3f} s")
        return status, link.came - sent

    outcomes = [search() for _ in range(ROUNDS)]
need("every batch gets a reply", all(status for status, _ in outcomes))
sys.exit(any(status == 200 and took > 1 for status, took in outcomes))
