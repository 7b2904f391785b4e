"""limits.md refuses a batch whose answer is longer than its socket's room, and says: "Gzip counts as what is sent."

The web page sends up to four searches in one request, and accepts gzip. Four full batches with k = 100 make a reply of under 2 MB, which a socket with
`net.core.wmem_max` of 4 MB takes at once. Each is refused all the same, whatever its deadline, and 0.5.0 answers them. With `control` they go one at a time."""
import gzip
import json
import struct
import sys
from contextlib import closing
from pathlib import Path

from checks.harness.scene import staged
from checks.harness.spectra import candidates, queries
from checks.harness.users import await_count
from checks.harness.verdict import need
from checks.harness.wire import TimedLink, is_whole, message

need("a socket takes 6 MB at once", 4 << 20 <= int(Path("/proc/sys/net/core/wmem_max").read_text()) < 6 << 20)

with staged("--labs", 1) as mesh:
    need("the lab takes its library", mesh.deposit(0, candidates(300)) == 201)
    await_count(mesh, "lab-0000", 1)

    def statuses(seeds):
        searches = [json.dumps({"spectra": queries(200, seed), "k": 100, "fragment_da": 0.5, "deadline_ms": 20_000}).encode() for seed in seeds]
        bundle = b"".join(struct.pack("<I", len(packed)) + packed for packed in map(gzip.compress, searches))
        with closing(TimedLink(mesh.layout["gateways"][0], 30)) as link:
            link.send(message("POST", "/web/searches", mesh.token(0), bundle, {"Accept-Encoding": "gzip"}))
            reply = bytearray()
            while not is_whole(reply) and (data := link.receive()) is not None:
                reply += data
        head, _, body = bytes(reply).partition(b"\r\n\r\n")
        need("the bundle is read", head.startswith(b"HTTP/1.1 200"))
        lines = (gzip.decompress(body) if b"gzip" in head else body).splitlines()
        print(f"{len(body)} bytes:", found := [int(line.split()[0]) for line in lines[::2]], lines[1][:200] if lines[0].startswith(b"503") else "")
        return found

    bundles = [[seed] for seed in range(4)] if "control" in sys.argv else [range(4)]
    outcomes = [status for seeds in bundles for status in statuses(seeds)]
sys.exit(outcomes != [200] * 4)
