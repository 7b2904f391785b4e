"""promises.md: "Any node may crash, pause or be cut off at any time, and any clock may jump", and "Five seconds after a fault ends, its labs are
covered again". When one node's monotonic clock falls 2 s behind its neighbour's (a virtual machine that is frozen for 2 s, or chrony slewing
an offset away), every later request looks 2 s old and is dropped as `deadline`, for about 1,000 times as long as the shift. Needs `cc`."""
import os, signal, sys, time

from checks.harness.client import call
from checks.harness.faults import with_shiftable_clocks
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.streams import Stream, good_share, tally
from checks.harness.users import fill
from checks.harness.verdict import unstaged


def scene(name, seconds_frozen, shift):
    """The share of complete answers from 6 to 12 s after the node `name` was frozen, and its monotonic clock shifted."""
    with staged("--labs", 2) as mesh:
        node, shift_clocks = with_shiftable_clocks(mesh, name)
        fill(mesh)
        stream = Stream(mesh, [0], {"spectra": queries(1)}, rate=5, connections=8)
        time.sleep(2)
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(seconds_frozen + 0.05)
        shift_clocks(monotonic=shift)
        os.kill(node["pid"], signal.SIGCONT)
        ended = time.monotonic()
        time.sleep(12)
        stream.stop()
        later = stream.between(ended + 6, ended + 12)
        health = [call(url + "/healthz")[0] for url in (mesh.layout["gateways"][0], mesh.layout["labs"][0]["deposit_url"])]
        print(f"{name} frozen for {seconds_frozen} s, clock shifted by {shift} s. 6 to 12 s later: {tally(later)}; /healthz of gateway and lab: {health}", flush=True)
        return good_share(later)


if scene("gateway-0-0", 2, 0) < 0.9:
    unstaged("the control, whose clock runs on, did not recover")
shares = [scene("gateway-0-0", 2, -2), scene("leaf-0-0", 2, -2), scene("lab-0000", 0, 2)]
sys.exit(min(shares) < 0.9)
