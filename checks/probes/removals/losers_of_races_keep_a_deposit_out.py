"""W223. deposits.md: a deposit gets 503 for a missing majority or node, a full disk or memory, or too many uploads under way.

With no fault, two replacements of one deposit race a request that keeps it, again and again. The plain deposit that begins each race must be taken.
With `control` there is only one replacement, and no other request."""
import sys
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import at_node

RACES, CURATORS = 150, 3

with staged("--labs", 1, "--lab-replicas", 3) as mesh, ThreadPoolExecutor(4 * CURATORS) as pool:
    nodes = mesh.nodes("lab")

    def send(run, version, flags=""):
        return at_node(mesh, nodes[version], f"/v1/deposits?name=run.mgf{flags}", library([run, run + 1 + version]).encode())

    def curate(first):
        for race in range(first, RACES, CURATORS):
            status, old = send(4 * race, 0)
            if status != 201:
                return f"before race {race} a plain deposit got {status}: {old}"
            for racing in [pool.submit(send, 4 * race, version, f"&replace={old['deposit']}") for version in ([1] if "control" in sys.argv else [1, 2, 0])]:
                racing.result()

    print("refused:", refusals := list(filter(None, pool.map(curate, range(CURATORS)))))
sys.exit(bool(refusals))
