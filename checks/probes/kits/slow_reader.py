"""A gateway with the socket buffers of an older kernel, and a researcher who reads a long answer slowly.

Only the whole machine has `net.core.wmem_max`, so a preloaded library applies it to the gateway alone. Needs `cc`."""
import http.client
import json
import socket
import time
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


def is_an_answer_cut(deadline_ms: int, bytes_per_s: float, tries: int) -> bool:
    with staged("--labs", 1, "--spectra-per-lab", 50000) as mesh:
        gateway, shim = mesh.nodes("gateway")[0], mesh.folder / "small_buffers.so"
        compile_library(shim, SMALL_BUFFERS)
        crash(mesh, gateway)
        gateway["argv"] = ["env", f"LD_PRELOAD={shim}", *gateway["argv"]]
        mesh.restart(gateway)
        until_healthy(gateway)
        address, spectra = urlsplit(gateway["status_url"]), noise(200)

        def search(deadline_ms: int, bytes_per_s: float) -> tuple[int, int, int]:
            connection = http.client.HTTPConnection(address.netloc)
            connection.sock = link = socket.socket()
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # Packets and a window as on a real path.
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            link.connect((address.hostname, address.port))
            request = {"spectra": spectra, "k": 100, "precursor_da": 20, "deadline_ms": deadline_ms}
            connection.request("POST", "/v1/search", json.dumps(request), {"Authorization": f"Bearer {mesh.token(0)}"})
            reply, received = connection.getresponse(), 0
            length = reply.length or 0
            try:
                while piece := reply.read(16 << 10):
                    received += len(piece)
                    time.sleep(len(piece) / bytes_per_s)
            except ConnectionError:
                pass
            print(f"with deadline_ms {deadline_ms}: status {reply.status}, and {received} of {length} bytes")
            return reply.status, received, length

        status, received, length = search(20000, 1.25e6)
        if status != 200 or received < length or length < 2e6:
            unstaged("the control, which has time enough, got no long and whole answer")
        outcomes = [search(deadline_ms, bytes_per_s) for _ in range(tries)]
    return any(received < length for _, received, length in outcomes)
