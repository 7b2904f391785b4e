"""A fault "may cost time, but never a right answer". A node "catches up before it votes or answers".

A lab's node restarts and cannot read the directory yet. `GET /v1/peaks` for a hit that it has just given must give the peaks or 503, and not
404 "holds no entry". With `control` the node reaches the directory."""
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.nodes import until_healthy
from checks.harness.scene import reconfigure, staged
from checks.harness.spectra import library
from checks.harness.verdict import until, within

with staged("--labs", 1, "--network-faults") as mesh:
    (lab,) = mesh.nodes("lab")

    def peaks():
        return call(mesh.layout["gateways"][0] + "/v1/peaks?lab=lab-0000&deposit=1&index=0", mesh.token(0))

    reconfigure(mesh, lab, peaks_shown_per_hour=4000)
    until("the deposit", lambda: mesh.deposit(0, library([1]).encode()) == 201)
    until("its peaks are shown", lambda: peaks()[0] == 200)
    if "control" not in sys.argv:
        cut_off(mesh, [lab], mesh.nodes("directory"))
        time.sleep(0.5)
    reconfigure(mesh, lab)
    if "control" in sys.argv:
        until_healthy(lab)
    denial = within(8, lambda: (reply := peaks())[0] == 404 and reply[1]["detail"])
    print(denial or "no 404 came")
sys.exit(bool(denial))
