"""A gateway with the socket buffers of an older kernel, and a researcher who reads a long answer slowly.

Only the whole machine has `net.core.wmem_max`, so a preloaded library applies it to the gateway alone. Needs `cc`."""
import http.client
import json
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from checks.harness.machine import compile_library
from checks.harness.nodes import until_healthy
from checks.harness.scene import crash, staged
from checks.harness.spectra import noise
from checks.harness.verdict import unstaged

SMALL_BUFFERS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/socket.h>
int setsockopt(int socket, int level, int name, const void *value, socklen_t size) {
    static const int most = 212992;
    int (*real)(int, int, int, const void *, socklen_t) = dlsym(RTLD_NEXT, "setsockopt");
    return real(socket, level, name, level == SOL_SOCKET && name == SO_SNDBUF && *(int *)value > most ? &most : value, size);
}
"""


class Read(NamedTuple):
    status: int
    received: int
    length: int
    fits: int | None


@contextmanager
def behind_small_buffers() -> Iterator[tuple[dict[str, Any], Callable[..., Read]]]:
    """The gateway, and a search for 100 hits of each of so many spectra. It calls `meanwhile` once the answer has begun."""
    with staged("--labs", 1, "--spectra-per-lab", 50000) as mesh:
        gateway, shim = mesh.nodes("gateway")[0], mesh.folder / "small_buffers.so"
        compile_library(shim, SMALL_BUFFERS)
        crash(mesh, gateway)
        gateway["argv"] = ["env", f"LD_PRELOAD={shim}", *gateway["argv"]]
        mesh.restart(gateway)
        until_healthy(gateway)
        address = urlsplit(gateway["status_url"])

        def search(spectra: int, deadline_ms: int, bytes_per_s: float, meanwhile: Callable[[], object] = lambda: None) -> Read:
            connection = http.client.HTTPConnection(address.netloc)
            connection.sock = link = socket.socket()
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # Packets and a window as on a real path.
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            link.connect((address.hostname, address.port))
            request = {"spectra": noise(spectra), "k": 100, "precursor_da": 20, "deadline_ms": deadline_ms}
            connection.request("POST", "/v1/search", json.dumps(request), {"Authorization": f"Bearer {mesh.token(0)}"})
            reply, body = connection.getresponse(), b""
            length = reply.length or 0
            meanwhile()
            try:
                while piece := reply.read(16 << 10):
                    body += piece
                    time.sleep(len(piece) / bytes_per_s)
            except ConnectionError:
                pass
            print(f"{spectra} spectra with deadline_ms {deadline_ms}: status {reply.status}, and {len(body)} of {length} bytes")
            return Read(reply.status, len(body), length, json.loads(body).get("fits") if reply.status == 503 else None)

        yield gateway, search


def is_an_answer_cut(deadline_ms: int, bytes_per_s: float, tries: int) -> bool:
    """A full batch may be refused, if one of the size that the refusal names is answered."""
    with behind_small_buffers() as (_, search):
        control = search(60, 20000, 1.25e6)
        if control.status != 200 or control.received < control.length or control.length < 6e5:
            unstaged("the control, which has time enough, got no long and whole answer")
        reads = [search(200, deadline_ms, bytes_per_s) for _ in range(tries)]
        # A full batch is too long for these sockets. This one is begun, and a slow reader has its end after the deadline.
        reads.append(search(60, 2000, bytes_per_s))
        parts = [search(read.fits, 20000, bytes_per_s) for read in reads if read.fits]
    return any(read.received < read.length for read in reads + parts) or any(part.status != 200 for part in parts)
