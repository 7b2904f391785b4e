"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright."

A gateway has `net.core.wmem_max` at 212,992, as older kernels do, so its socket holds half of an answer of 800 KB. The gateway is paused just after the
answer has begun, and the rest comes when it goes on, after the deadline. With `control` the answer fits the socket, and comes during the pause."""
import os
import signal
import sys
import threading
import time

from checks.harness.verdict import need
from checks.probes.kits.slow_reader import behind_small_buffers

DEADLINE_S = 5

with behind_small_buffers() as (gateway, search):
    resume = threading.Timer(DEADLINE_S + 1, os.kill, [gateway["pid"], signal.SIGCONT])

    def pause():
        os.kill(gateway["pid"], signal.SIGSTOP)
        resume.start()

    began = time.monotonic()
    read = search(15 if "control" in sys.argv else 60, 1000 * DEADLINE_S, 1e9, pause)
    took = time.monotonic() - began
    resume.join()
need("the batch is answered", read.status == 200)
print(f"it ended after {took:.1f} s of {DEADLINE_S}")
sys.exit(took > DEADLINE_S or read.received < read.length)
