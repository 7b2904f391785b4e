"""limits.md: "No single client can stop a gateway ... for the others". RFC 1951 lets a deflate stream hold any number of blocks that give no byte,
each with Huffman tables to build. A gateway judges the work of a gzipped body by its size, but 2 MiB of such blocks take 20 times as long as 2 MiB
of JSON, and are inflated on a thread that serves everybody. Four of them go into one gzipped bundle of 21 KB, which holds that thread for half
a second. On a gateway with one thread, one token then makes another researcher's batches late or refused.

The control sends bundles of four bodies with 2 MiB of JSON each. The gateway may refuse either flood, but must still answer an ordinary bundle."""
import gzip
import json
import struct
import sys

from checks.harness.client import bearer, opened
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need
from checks.probes.kits.flood_kit import timely_share_beside, with_empty_blocks

SIZE = (2 << 20) - 1000
SMALL = json.dumps({"spectra": queries(1), "deadline_ms": 20000}).encode()
EMPTY = with_empty_blocks(SMALL, SIZE)
PLAIN = json.dumps({"spectra": [{**queries(1)[0], "mz": [200.123456] * 85_000, "intensity": [1.12345678] * 85_000}], "deadline_ms": 20000}).encode().ljust(SIZE)
need("the body is sound gzip", gzip.decompress(EMPTY) == SMALL and len(PLAIN) == SIZE)


def bundle_of(packed):
    return gzip.compress((struct.pack("<I", len(packed)) + packed) * 4)


with staged("--labs", 2, "--set", "gateway.threads=1") as mesh:
    fill(mesh)

    def post(body):
        with opened(mesh.layout["gateways"][0] + "/web/searches", "POST", body, {**bearer(mesh.token(0)), "Content-Encoding": "gzip"}, 30) as reply:
            return reply and (reply.status, reply.read(3))

    def good_share_beside(name, body):
        return timely_share_beside(mesh, name, lambda: post(body), 8, 14, {"spectra": queries(2, 1)}, rate=10, connections=40, longest=10)

    need("an ordinary bundle is answered", post(bundle_of(gzip.compress(SMALL))) == (200, b"200"))
    need("the other researcher does well beside large bodies", good_share_beside("large bodies", bundle_of(gzip.compress(PLAIN))) >= 0.95)
    sys.exit("control" not in sys.argv and good_share_beside("empty blocks", bundle_of(EMPTY)) < 0.9)
