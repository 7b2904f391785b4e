"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright", and "The deadline runs from the request's first bytes".

A gateway is starved as a container's CPU limit or a busy host starves it: it stands still for 80 ms of every 100. Researchers send full batches in plain HTTP
at 10 Mbit/s, with deadlines of about 400 ms, and one lab stalls, so that each batch runs to its cut-off. The kernel joins the packets that come while the
gateway stands, and dates them by the last, and 0.5.0 made up only for pauses of over 100 ms. The way back is loopback, and the kernel dates the answer.
With `control` the gateway is not starved. With `at-once` it is, and each request comes in one piece. Both must pass."""
import json
import multiprocessing
import os
import random
import signal
import sys
import time
from contextlib import closing

from checks.harness.nodes import paused, url
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.verdict import need
from checks.harness.wire import TimedLink, is_whole, message, parse

PIECE, BYTES_PER_S, ROUNDS = 4 * 1448, 1_250_000, 60


def starve(pid, is_over):
    while not is_over.value:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.08)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.02)


with staged("--labs", 2, "--lab-sizes", "2x20000") as mesh:
    gateway, lab, is_over = mesh.nodes("gateway")[0], mesh.node("lab-0000"), multiprocessing.RawValue("b", "control" in sys.argv)
    host = multiprocessing.get_context("fork").Process(target=starve, args=(gateway["pid"], is_over), daemon=True)

    def search(deadline_ms):
        """The status, and by how many seconds the answer's last packet missed the deadline."""
        request = message("POST", "/v1/search", mesh.token(0), json.dumps({"spectra": queries(200), "deadline_ms": deadline_ms}).encode())
        piece = len(request) if "at-once" in sys.argv else PIECE
        with closing(TimedLink(url(gateway), 5)) as link, paused(lab):
            reply, first = bytearray(), 0.0
            for at in range(0, len(request), piece):
                time.sleep(max(0, first + at / BYTES_PER_S - time.time()))
                link.send(request[at : at + piece])
                first = first or time.time()
            while not is_whole(reply) and (data := link.receive()) is not None:
                reply += data
            return parse(bytes(reply)).get("status"), link.came - first - deadline_ms / 1000

    host.start()
    outcomes, rng = [], random.Random(1)
    try:
        for _ in range(ROUNDS):
            time.sleep(1 + rng.random() / 10)
            outcomes.append(search(rng.randrange(380, 480)))
    finally:
        is_over.value = True
        host.join()
answered = sorted(round(1000 * over) for status, over in outcomes if status == 200)
late = [over for over in answered if over > 2]
print(f"{len(answered)} of {ROUNDS} answered, {len(late)} after the deadline; ms after it: {answered}")
if not late:
    # A gateway that lags stops waiting after half of the deadline.
    need("a fifth of the batches are answered, near their cut-off", sum(over > -300 for over in answered) >= ROUNDS // 5)
sys.exit(bool(late))
