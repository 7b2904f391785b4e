"""limits.md: "No single client can stop a gateway ... for the others"; "One researcher's requests are parsed on at most half of the threads". api.md: a
body may take 32 MiB.

All researchers share one turn for parsing bodies of over 8 MiB, and for writing large look-ups, and the wait for it knows no deadline. One researcher sends
POST /v1/q-values with 32 MiB of tiny winners (160 KB in gzip), three at a time. Each keeps that turn for seconds. Another researcher's batches of 200 raw
spectra (9 MB) then get neither an answer nor a refusal by their deadline. With `control` the first researcher's bodies have just under 8 MiB."""
import gzip
import random
import sys
import threading
import time

from checks.harness.client import bearer, opened
from checks.harness.scene import staged
from checks.harness.spectra import PRECURSOR
from checks.harness.streams import Stream, tally, word
from checks.harness.users import fill
from checks.harness.verdict import need

rng = random.Random(1)
RAW = [
    {"precursor_mz": PRECURSOR, "charge": 2, "mz": [rng.uniform(150, 1500) for _ in range(1200)], "intensity": [rng.uniform(1, 1e5) for _ in range(1200)]}
    for _ in range(200)
]

with staged("--labs", 2, "--guarded", "--set", "gateway.threads=4") as mesh:
    fill(mesh)

    def beside(mebibytes):
        body, end = gzip.compress(b'{"winners":[%s]}' % b",".join([b'["",1,true]'] * int(mebibytes * 2**20 / 12))), time.monotonic() + 14

        def send():
            while time.monotonic() < end:
                with opened(mesh.layout["gateways"][0] + "/v1/q-values", "POST", body, {**bearer(mesh.token(0)), "Content-Encoding": "gzip"}, 30) as reply:
                    time.sleep(0.05 if reply and reply.read() else 0.5)

        senders = [threading.Thread(target=send) for _ in range(3)]
        for sender in senders:
            sender.start()
        time.sleep(2)
        other = Stream(mesh, [1], {"spectra": RAW}, rate=2, connections=8, longest=10)
        for sender in senders:
            sender.join()
        other.stop()
        late = [round(outcome.took, 1) for outcome in other.outcomes if outcome.took > 1]
        print(f"beside bodies of {mebibytes} MiB, another researcher gets {tally(other.outcomes)}; after the deadline: {late}", flush=True)
        return sum(word(outcome) == "good" for outcome in other.outcomes) / len(other.outcomes)

    need("the other researcher is served beside smaller bodies", beside(7.9) >= 0.9)
    sys.exit("control" not in sys.argv and beside(31.9) < 0.8)
