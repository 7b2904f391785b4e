"""checks/promises/promises.md, TIM-2: "a running gateway is never silent, and never drops the connection".
A gateway's clock leaps 30 s ahead, again and again. Clients send each batch on a connection that has just had a reply, and is still open. Needs `cc`."""
import http.client, json, select, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import connection_to
from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import until

with staged("--labs", 1) as mesh:
    _, shift_clocks = with_shiftable_clocks(mesh, mesh.nodes("gateway")[0]["name"])
    until("a batch is answered", lambda: mesh.search(noise(1))[0] == 200)
    body = json.dumps({"spectra": noise(1), "deadline_ms": 20}).encode()
    headers = {"Authorization": f"Bearer {mesh.token(0)}", "Content-Type": "application/json"}
    ends_at = time.monotonic() + 15

    def search():
        outcomes, link = Counter(), connection_to(mesh.layout["gateways"][0], timeout=3)
        while time.monotonic() < ends_at:
            if link.sock and select.select([link.sock], [], [], 0.005)[0]:
                link.close()
            is_reused = bool(link.sock)
            try:
                link.request("POST", "/v1/search", body, headers)
                reply = link.getresponse()
            except (OSError, http.client.HTTPException):
                outcomes["dropped" if is_reused else "not connected"] += 1
                link.close()
                continue
            outcomes["got a status"] += 1
            try:
                reply.read()
            except (OSError, http.client.HTTPException):
                link.close()
        return outcomes

    with ThreadPoolExecutor(8) as pool:
        searches, leaps = [pool.submit(search) for _ in range(8)], 0
        while time.monotonic() < ends_at:
            time.sleep(0.1)
            shift_clocks(30 * (leaps := leaps + 1))
    outcomes = sum((each.result() for each in searches), Counter())
    print(f"{leaps} leaps: {dict(outcomes)}")
    sys.exit(bool(outcomes["dropped"]))
