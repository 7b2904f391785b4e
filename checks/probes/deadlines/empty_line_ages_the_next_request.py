"""promises.md: "The deadline runs from the request's first byte". RFC 9112, section 2.2, lets an empty line follow a body, and servers should ignore it.

A client sends a search and then CRLF, and keeps its connection. Two seconds later it sends another search, which a calm gateway refuses at once as too late.
0.5.0 answers it. With `control` no CRLF is sent."""
import json
import sys
import time
from contextlib import closing

from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import await_complete
from checks.harness.verdict import need
from checks.harness.wire import TimedLink, is_whole, message, parse

ROUNDS = 3

with staged("--labs", 1) as mesh:
    await_complete(mesh)
    request = message("POST", "/v1/search", mesh.token(0), json.dumps({"spectra": queries(1)}).encode())

    def search(link):
        link.send(request)
        reply = bytearray()
        while not is_whole(reply) and (data := link.receive()) is not None:
            reply += data
        return parse(bytes(reply))

    def second_status():
        with closing(TimedLink(mesh.layout["gateways"][0], 5)) as link:
            need("the first search is answered", search(link).get("status") == 200)
            if "control" not in sys.argv:
                link.send(b"\r\n")
            time.sleep(2)
            outcome = search(link)
        print(outcome.get("status"), outcome.get("body", {}).get("detail", ""))
        return outcome.get("status")

    statuses = [second_status() for _ in range(ROUNDS)]
sys.exit(200 not in statuses)
