"""F1001. A healthy lab takes a change within 10 s, however far it is from the directory.

On the `global` network, with five replicas and no fault, each of eight labs of three nodes is offered twelve changes a second for 40 s:
small deposits with a context, and the withdrawal of each. No change may take over 10 s. With `control` the network is `lan`."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import library

LABS, SECONDS, DEPOSITS_PER_S = 8, 40, 6

WAN = "lan" if "control" in sys.argv else "global"

with staged("--labs", LABS, "--lab-replicas", 3, "--directory-replicas", 5, "--wan", WAN) as mesh, ThreadPoolExecutor(900) as pool:
    changes = []

    def change(lab, path, body=None, method=None):
        began = time.monotonic()
        status, reply = mesh.at_lab(lab, path, body, method)
        changes.append((time.monotonic() - began, status))
        return reply if status in (200, 201) else None

    def deposit_and_withdraw(lab, nth):
        if receipt := change(lab, "/v1/deposits?name=run.mgf&organism=human", library([nth]).encode()):
            change(lab, f"/v1/deposits/{receipt['deposit']}", method="DELETE")

    for nth in range(LABS * SECONDS * DEPOSITS_PER_S):
        pool.submit(deposit_and_withdraw, nth % LABS, nth)
        time.sleep(1 / LABS / DEPOSITS_PER_S)
    pool.shutdown()
    bad = sorted(one for one in changes if one[0] > 10)
    print(f"{len(bad)} of {len(changes)} changes take over 10 s, with {set(status for _, status in bad)}.")
    print(f"The median is {sorted(changes)[len(changes) // 2][0]:.1f} s, and the longest {max(changes)[0]:.1f} s.")
sys.exit(bool(bad))
