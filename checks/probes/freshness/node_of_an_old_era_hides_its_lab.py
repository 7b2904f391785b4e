"""promises.md: a lab of several nodes stays covered while one of them fails.
One node of three is cut off from the directory, which then restarts. The other two go on taking deposits."""
import sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.faults import cuts, set_faults
from checks.harness.nodes import until_healthy
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3, "--network-faults") as mesh:
    node, *peers = mesh.nodes("lab")
    until_healthy(node, *peers)
    deposit = lambda number: at_node(mesh, peers[0], "/v1/deposits?name=run.mgf", entry("LVNELTEFAK", 582.3190 + number / 1e4))[0] == 201
    until("a deposit is taken", lambda: deposit(0))
    set_faults(mesh, cuts([node], mesh.nodes("directory")))
    time.sleep(0.5)
    for replica in mesh.nodes("directory"):
        mesh.kill(replica)
    for replica in mesh.nodes("directory"):
        mesh.restart(replica)
    time.sleep(12)
    need("a deposit is taken in the new era", deposit(1))
    ends_at = time.monotonic() + 10

    def search():
        outcomes = Counter()
        while time.monotonic() < ends_at:
            outcomes[mesh.ask("LVNELTEFAK")[1].get("missing", {}).get("lab-0000", "covered")] += 1
        return outcomes

    with ThreadPoolExecutor() as pool:
        searches, number = [pool.submit(search) for _ in range(3)], 1
        while time.monotonic() < ends_at:
            need("a deposit is taken", deposit(number := number + 1))
            time.sleep(0.02)
    outcomes = sum((each.result() for each in searches), Counter())
    print(f"beside {number} deposits, the lab was {dict(outcomes)}")
    sys.exit(set(outcomes) != {"covered"})
