"""limits.md: "No single client can stop a gateway ... for the others", and "One researcher's requests are parsed on at most half of the threads". Bodies of
over 8 MiB share one turn, which 32 MiB of JSON hold for a tenth of a second. 32 MiB of deflate blocks that give no byte (RFC 1951) hold it for over
two seconds. So while one token sends those, another researcher's batches of 200 raw spectra with 9 MB miss their deadline, however many threads there are.

The control sends 32 MiB of JSON. The gateway may refuse either flood, but must still answer an ordinary gzipped body."""
import gzip
import json
import sys

from checks.harness.client import bearer, opened
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need
from checks.probes.kits.flood_kit import timely_share_beside, with_empty_blocks

SIZE = (32 << 20) - 1000
SMALL = json.dumps({"spectra": queries(1), "deadline_ms": 20000}).encode()
EMPTY = with_empty_blocks(SMALL, SIZE)
PLAIN = json.dumps({"spectra": [{**queries(1)[0], "mz": [200.123456] * 139_000, "intensity": [1.12345678] * 139_000}] * 10, "deadline_ms": 20000}).encode()
RAW, GZIP = {"spectra": queries(200, peak_count=3500)}, {"Content-Encoding": "gzip"}
need("the bodies have their sizes", len(PLAIN) < SIZE and len(json.dumps(RAW)) > 8 << 20)

with staged("--labs", 2, "--set", "gateway.threads=4") as mesh:
    fill(mesh)

    def post(body, headers):
        with opened(mesh.layout["gateways"][0] + "/v1/search", "POST", body, {**bearer(mesh.token(0)), **headers}, 30) as reply:
            return reply and reply.status

    def good_share_beside(name, body, headers):
        return timely_share_beside(mesh, name, lambda: post(body, headers), 2, 17, RAW, rate=1, connections=6, longest=14)

    need("an ordinary gzipped body is answered", post(gzip.compress(SMALL), GZIP) == 200)
    need("the other researcher does well beside large bodies", good_share_beside("large bodies", PLAIN, {}) >= 0.9)
    sys.exit("control" not in sys.argv and good_share_beside("empty blocks", EMPTY, GZIP) < 0.7)
