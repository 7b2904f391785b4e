"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright", and "The deadline runs from the request's first bytes".

A researcher's uplink carries 1 Mbit/s. The client writes head and body at once, so over TLS the head lies in a record of 16 KB, which takes 130 ms to come.
The gateway dates the request by that record's last packet. One lab stalls meanwhile, so the batch runs to its cut-off, and the answer leaves after the
deadline. The way back is loopback, and the kernel dates the answer. With `control` the same bytes come at the same pace in plain HTTP."""
import json
import socket
import sys
import time
from contextlib import ExitStack, closing

from checks.harness.nodes import configure_tls, paused, until_healthy, url
from checks.harness.scene import crash, staged
from checks.harness.spectra import queries
from checks.harness.verdict import need
from checks.harness.wire import TimedLink, is_whole, message, parse

PACKET, BYTES_PER_S, ROUNDS = 1448, 125_000, 5

with staged("--labs", 2, "--lab-sizes", "2x20000") as mesh:
    gateway, lab = mesh.nodes("gateway")[0], mesh.node("lab-0000")
    if "control" not in sys.argv:
        crash(mesh, gateway)
        configure_tls(gateway)
        mesh.restart(gateway)
        until_healthy(gateway)
    request = message("POST", "/v1/search", mesh.token(0), json.dumps({"spectra": queries(130)}).encode())

    def search():
        """The status, and the seconds from the request's first packet to the answer's last."""
        with closing(TimedLink(url(gateway), 5)) as link, ExitStack() as stall:
            link.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            wire, reply, first = request, bytearray(), 0.0
            if link.tls:
                link.socket.sendall(link.outgoing.read())
                time.sleep(0.1)
                link.tls.write(request)
                wire = link.outgoing.read()
            for at in range(0, len(wire), PACKET):
                time.sleep(max(0, first + at / BYTES_PER_S - time.time()))
                if at + PACKET >= len(wire):
                    stall.enter_context(paused(lab))
                link.socket.sendall(wire[at : at + PACKET])
                first = first or time.time()
            while not is_whole(reply) and (data := link.receive()) is not None:
                reply += data
            answer = parse(bytes(reply))
            print(answer.get("status"), f"after {link.came - first:.3f} s", answer.get("body", {}).get("coverage", {}).get("missing"))
            return answer.get("status"), link.came - first

    outcomes = []
    for _ in range(ROUNDS):
        time.sleep(3)
        outcomes.append(search())
answered = [took for status, took in outcomes if status == 200]
late = [took for took in answered if took > 1]
print(f"{len(answered)} of {ROUNDS} answered, {len(late)} after the deadline")
if not late:
    need("most batches are answered, near their cut-off", sum(took > 0.8 for took in answered) > ROUNDS // 2)
sys.exit(bool(late))
