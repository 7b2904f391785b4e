"""promises.md: "Every answer arrives by the deadline, possibly marked partial, or is refused outright."

A gateway has `net.core.wmem_max` at 212,992, as older kernels do, so its socket holds half of an answer of 800 KB. A researcher reads at 1 Mbit/s, so the
gateway writes the rest after the deadline, although it was never paused. With `control` the researcher reads at once."""
import sys
import time

from checks.harness.verdict import need
from checks.probes.kits.slow_reader import behind_small_buffers

DEADLINE_S = 2

with behind_small_buffers() as (_, search):
    need("the lab answers", search(60, 20000, 1e9).status == 200)
    began = time.monotonic()
    read = search(60, 1000 * DEADLINE_S, 1e9 if "control" in sys.argv else 1.25e5)
    took = time.monotonic() - began
print(f"it ended after {took:.1f} s of {DEADLINE_S}")
need("the reply is whole", read.received == read.length)
sys.exit(read.status == 200 and took > DEADLINE_S)
