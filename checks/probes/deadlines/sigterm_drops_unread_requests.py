"""checks/promises/promises.md, OPS-2: "SIGTERM stops a node cleanly: a gateway finishes its requests". TIM-2: a batch is answered "or refused outright".
Forty batches are sent whole, on new connections, and then their gateway gets SIGTERM. Each must get a status.
In the first scene the gateway is paused while they come, and in the second it is running. The control has the pause, and no signal."""
import http.client, json, os, signal, sys, time
from collections import Counter

from checks.harness.client import connection_to
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import until

with staged("--labs", 1) as mesh:
    gateway, body = mesh.nodes("gateway")[0], json.dumps({"spectra": noise(20), "deadline_ms": 1500}).encode()
    request = f"POST /v1/search HTTP/1.1\r\nHost: mesh\r\nAuthorization: Bearer {mesh.token(0)}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body

    def play(is_paused, is_stopped):
        until("a batch is answered", lambda: mesh.search(noise(1))[0] == 200)
        links, outcomes = [connection_to(mesh.layout["gateways"][0], timeout=5) for _ in range(40)], Counter()
        if is_paused:
            os.kill(gateway["pid"], signal.SIGSTOP)
            time.sleep(0.1)
        for link in links:
            link.send(request)
        if is_stopped:
            os.kill(gateway["pid"], signal.SIGTERM)
        os.kill(gateway["pid"], signal.SIGCONT)
        for link in links:
            try:
                (reply := http.client.HTTPResponse(link.sock)).begin()
                reply.read()
                outcomes[reply.status] += 1
            except (OSError, http.client.HTTPException):
                outcomes["dropped"] += 1
            link.close()
        if is_stopped:
            time.sleep(3)
            mesh.restart(gateway)
        print(f"paused {is_paused}, SIGTERM {is_stopped}: {dict(outcomes)}")
        return outcomes["dropped"]

    if play(True, False):
        sys.exit(2)
    sys.exit(bool(play(True, True) + play(False, True)))
