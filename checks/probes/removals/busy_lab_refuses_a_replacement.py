"""W226. deposits.md: a deposit gets 503 for a missing majority or node, a full disk or memory, or too many uploads under way.

With no fault, eight curators replace different runs at a lab of three nodes. Each replacement must be taken at its first try.
With `control` the lab has one node."""
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.scene import staged
from checks.harness.spectra import library
from checks.harness.users import at_node
from checks.harness.verdict import need

RUNS = 300

with staged("--labs", 1, "--lab-replicas", 1 if "control" in sys.argv else 3) as mesh, ThreadPoolExecutor(8) as pool:
    nodes = mesh.nodes("lab")

    def send(run, version, flags=""):
        return at_node(mesh, nodes[(run + version) % len(nodes)], f"/v1/deposits?name=run.mgf{flags}", library([3 * run, 3 * run + 1 + version]).encode())

    def refusal(run):
        status, old = send(run, 0)
        need("the first reading is saved", status == 201)
        status, new = send(run, 1, f"&replace={old['deposit']}")
        return status != 201 and f"{status}: {new}"

    print(f"of {RUNS} replacements, these were refused:", refusals := Counter(filter(None, pool.map(refusal, range(RUNS)))))
sys.exit(bool(refusals))
