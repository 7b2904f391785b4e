"""A lab that restarts soon after a withdrawal is missing until it has rewritten its whole index, though it can leave the deposit out without that."""
import sys, time

from checks.harness.scene import staged
from checks.harness.spectra import noise
from checks.harness.verdict import until


with staged("--labs", 1, "--lab-sizes", 5_000_000) as mesh:
    [node] = mesh.nodes("lab")

    def outage():
        mesh.kill(node), time.sleep(0.5), mesh.restart(node)
        began = time.monotonic()
        until("the lab is covered", lambda: (mesh.search(noise(50))[1] or {}).get("coverage", {}).get("covered"), 100)
        return time.monotonic() - began

    plain = outage()
    assert mesh.at_lab(0, "/v1/deposits/3", method="DELETE")[0] == 200
    time.sleep(3)
    withdrawn = outage()
    print(f"missing for {plain:.1f} s after a plain restart, and for {withdrawn:.1f} s after one that follows a withdrawal")
sys.exit(withdrawn > max(5, 2 * plain))
