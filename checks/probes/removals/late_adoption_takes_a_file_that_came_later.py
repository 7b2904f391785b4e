"""TS7. "An upload, a correction or an adoption touches only what its sender named and saw" (api.md). "No file is adopted unasked" (contract, section 11).

A script adopts the one file that is set aside, by `POST /v1/adoptions` with `SpectraMesh-Seen` and no body. The next upload gets 503, so its file is set aside.
A late copy of the script's request then arrives. The second file, which its sender never saw, must stay set aside.

With `control`, the request names its file in the body."""
import json
import sys
import time

from checks.harness.client import call
from checks.harness.curating import searched
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import library
from checks.harness.verdict import need, until

with staged("--labs", 1) as mesh:
    def got(path):
        return until(path, lambda: (reply := mesh.at_lab(0, f"{path}?confirmed=true"))[0] == 200 and not reply[1].get("unsettled") and reply[1], 60)

    def set_aside(scans):
        stop(mesh, *mesh.nodes("directory"))
        need("the upload gets 503", mesh.deposit(0, library(scans).encode()) == 503)
        for replica in mesh.nodes("directory"):
            start(mesh, replica)
        return until("it is set aside", lambda: got("/v1/deposits").get("set_aside"))[0]["digest"]

    lab, first = mesh.layout["labs"][0], set_aside(range(1, 21))
    seen = {"SpectraMesh-Seen": "{tag}/{deposits}/{kept}".format(**got("/v1/removals"))}
    body = json.dumps({"files": [first]}).encode() if "control" in sys.argv else b""
    adopt = lambda: call(lab["deposit_url"] + "/v1/adoptions", lab["token"], body, more=seen)
    until("the adoption", lambda: adopt()[0] == 200)
    set_aside(range(21, 41))
    print("the late copy:", adopt())
    time.sleep(11)
    print("the second file is searched in:", found := searched(mesh, 30))
sys.exit(bool(found))
