"""TS5. "A confirmed withdrawal has ended every revival that began before it." "A change touches only what you named, as you saw it" (replacing.md).

Deposit 2 has replaced deposit 1, and has fewer scans. A plain upload with `revive=1` is to bring the others back, and all but its last byte is at the lab.
The curator withdraws the first file, and so the whole run, which is confirmed. The last byte comes. No scan of the run may be searched.

With `control`, deposit 1 was withdrawn in the first place, and not replaced."""
import http.client
import sys
import time

from checks.harness.curating import searched
from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    def save(query, scans):
        return until("a receipt", lambda: (reply := mesh.at_lab(0, f"/v1/deposits?name=run.mgf{query}", library(scans).encode()))[0] < 300 and reply[1])

    lab, first = mesh.layout["labs"][0], save("", range(1, 41))
    if "control" in sys.argv:
        need("the first withdrawal", mesh.at_lab(0, "/v1/deposits/1", None, "DELETE")[0] == 200)
    else:
        save("&replace=1", range(1, 21))
    body, line = library(range(21, 41)).encode(), http.client.HTTPConnection(lab["deposit_url"].removeprefix("http://"), timeout=60)
    line.request("POST", "/v1/deposits?name=rest.mgf&revive=1", body[:-1], {"Authorization": f"Bearer {lab['token']}", "Content-Length": str(len(body))})
    time.sleep(1)
    need("the withdrawal", mesh.at_lab(0, f"/v1/files/{first['digest']}", None, "DELETE")[0] == 200)
    line.send(body[-1:])
    print("the revival:", (reply := line.getresponse()).status, reply.read().decode())
    time.sleep(11)
    print("scan 30 is searched in:", found := searched(mesh, 30))
sys.exit(bool(found))
