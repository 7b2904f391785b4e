"""TC2. "`DELETE /v1/files/DIGEST` withdraws a file by all 64 digits of its digest" (api.md). After a 200, "its hits stop within 10 s" (REMOVE-1).

A file is deposited, withdrawn, and published again with `revive=1` while one node of three is down. That node starts, and the curator withdraws
the file there by its digest. Every node of the lab must give that request the same meaning.

With `control`, no node is down. With `cut`, the node is cut off instead, and the request reaches it just before the cut ends."""
import sys
import threading
import time

from checks.harness.client import call
from checks.harness.curating import searched
from checks.harness.faults import cut_off, set_faults
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
    first, _, third = mesh.nodes("lab")
    body, token = library(range(1, 21)).encode(), mesh.layout["labs"][0]["token"]

    def at(node, path, body=None, method=None):
        return until(path, lambda: (reply := call(node["status_url"] + path, token, body, method))[0] not in (0, 503) and reply)

    digest = at(first, "/v1/deposits?name=run.mgf", body)[1]["digest"]
    need("the withdrawal", at(first, "/v1/deposits/1", method="DELETE")[0] == 200)
    time.sleep(3)
    if "cut" in sys.argv:
        cut_off(mesh, [third], [node for node in mesh.layout["nodes"] if node is not third])
        time.sleep(1)
    elif "control" not in sys.argv:
        stop(mesh, third)
    need("the revival", at(first, "/v1/deposits?name=run.mgf&revive=1", body)[1].get("deposit") == 2)
    need("it is searched", searched(mesh) == [2])
    time.sleep(2)
    if "cut" in sys.argv:
        threading.Timer(1, set_faults, [mesh]).start()
    elif "control" not in sys.argv:
        start(mesh, third)
    while (reply := call(f"{third['status_url']}/v1/files/{digest}", token, method="DELETE"))[0] in (0, 503):
        time.sleep(0.002)
    print("the third node answers", reply)
    need("the withdrawal is confirmed, or names the revival", reply[0] == 200 or reply[0] == 409 and "deposit 2" in str(reply[1]))
    time.sleep(12)
    print("12 s later its spectra are found in the deposits", found := searched(mesh))
    at(third, f"/v1/files/{digest}", method="DELETE")
    time.sleep(2)
    print("after the same request once more:", again := searched(mesh))
sys.exit(found != again or reply[0] == 200 and bool(found))
