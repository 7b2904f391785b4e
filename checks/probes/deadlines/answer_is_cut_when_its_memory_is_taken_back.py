"""promises.md: "No answer is cut short." limits.md: "An answer that has been begun is always finished".

Five researchers each send 36 full batches with k = 100 and a deadline of a minute, and read the answers a few seconds later, well within that minute.
The gateway's memory for requests runs full, and it takes the oldest claims back by resetting connections that have already had `200 OK`.
With `control` each sends 20, which all fit."""
import http.client
import json
import socket
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.users import await_count
from checks.harness.verdict import need

RESEARCHERS, BATCHES, DEADLINE_S = 5, 20 if "control" in sys.argv else 36, 60

with staged("--labs", 1, "--researchers", RESEARCHERS) as mesh:
    need("the lab takes its library", mesh.deposit(0, candidates(300)) == 201)
    await_count(mesh, "lab-0000", 1)
    address = urlsplit(mesh.layout["gateways"][0])
    body = json.dumps({"spectra": queries(200), "k": 100, "fragment_da": 0.5, "deadline_ms": 1000 * DEADLINE_S})

    def ask(researcher):
        connection = http.client.HTTPConnection(address.netloc)
        connection.sock = link = socket.socket()
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)  # A window as on a slow path.
        link.connect((address.hostname, address.port))
        connection.request("POST", "/v1/search", body, {"Authorization": f"Bearer {mesh.token(researcher)}"})
        return connection, connection.getresponse()

    def read(reply):
        try:
            reply.read()
        except (OSError, http.client.IncompleteRead):
            return reply.status, "cut"
        return reply.status, "whole"

    began = time.monotonic()
    # The last researcher comes when the others hold the most.
    with ThreadPoolExecutor(RESEARCHERS - 1) as researchers:
        asked = [*researchers.map(lambda researcher: [ask(researcher) for _ in range(BATCHES)], range(RESEARCHERS))]
    outcomes = Counter(read(reply) for own in asked for _, reply in own)
    print(dict(outcomes), f"within {time.monotonic() - began:.1f} s")
    need("most are answered, and all are read within their deadline", outcomes[200, "whole"] > 80 and time.monotonic() - began < DEADLINE_S)
sys.exit(outcomes[200, "cut"] > 0)
