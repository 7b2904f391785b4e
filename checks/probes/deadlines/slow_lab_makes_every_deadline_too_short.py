"""COVER-5: "A slow lab or thin region is `overloaded` alone. Nobody is refused for it." TIME-2: a refusal says what to change.

A gateway has the socket buffers of an older kernel. A batch with k = 35, whose answer is thrice what its socket holds, is answered while all labs are quick.
Then one lab's link gets thin. The gateway waits for that lab until no time is left for the answer, and refuses with the advice to raise the deadline.
With `control` the link stays fast. Needs `cc`."""
import http.client
import json
import socket
import sys
import time
from urllib.parse import urlsplit

from checks.harness.faults import set_faults, slow_links
from checks.harness.machine import compile_library
from checks.harness.nodes import until_healthy
from checks.harness.scene import crash, staged
from checks.harness.spectra import noise
from checks.harness.users import await_complete
from checks.harness.verdict import need
from checks.probes.kits.slow_reader import SMALL_BUFFERS

with staged("--labs", 3, "--lab-sizes", "3x30000", "--network-faults") as mesh:
    gateway, shim, spectra = mesh.nodes("gateway")[0], mesh.folder / "small_buffers.so", noise(200)
    compile_library(shim, SMALL_BUFFERS)
    crash(mesh, gateway)
    gateway["argv"] = ["env", f"LD_PRELOAD={shim}", *gateway["argv"]]
    mesh.restart(gateway)
    until_healthy(gateway)
    await_complete(mesh)
    address = urlsplit(gateway["status_url"])

    def search(deadline_ms):
        time.sleep(4)
        connection, began = http.client.HTTPConnection(address.netloc), time.monotonic()
        connection.sock = link = socket.socket()
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # Packets as on a real path.
        link.connect((address.hostname, address.port))
        request = {"spectra": spectra, "k": 35, "precursor_da": 20, "deadline_ms": deadline_ms}
        connection.request("POST", "/v1/search", json.dumps(request), {"Authorization": f"Bearer {mesh.token(0)}"})
        body = json.load(reply := connection.getresponse())
        print(f"{deadline_ms} ms: {reply.status} after {time.monotonic() - began:.1f} s:", body.get("detail") or body["coverage"]["missing"])
        return reply.status

    need("the batch is answered while all labs are quick", search(6000) == 200)
    if "control" not in sys.argv:
        set_faults(mesh, slow_links(["lab-0000"], 0.5))
    statuses = [search(deadline_ms) for deadline_ms in (6000, 6000, 8000)]
sys.exit(503 in statuses)
