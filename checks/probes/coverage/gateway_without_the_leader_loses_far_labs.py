"""contract §1: good batches cover every lab that no fault has touched. The directory keeps its leader and its majority, and every lab takes deposits.
Only the links between the gateways and that one replica are cut. With `control`, nothing is."""
import itertools, json, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.faults import cuts, set_faults
from checks.harness.nodes import leader_of
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import need, until

LABS, SETTLE, SECONDS = 16, 8, 30
QUERY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["LVNELTEFAK"], "charge": 2, **PEAKS}]}).encode()

with staged("--labs", LABS, "--network-faults", "--wan", "global") as mesh, ThreadPoolExecutor(LABS + 16) as pool:
    for lab in range(LABS):
        until("each lab takes a deposit", lambda: mesh.deposit(lab, entry("LVNELTEFAK")) == 201)
    leader, numbers = leader_of(mesh.nodes("directory")), itertools.count(1)
    if "control" not in sys.argv:
        set_faults(mesh, cuts([leader], mesh.nodes("gateway")))
    time.sleep(SETTLE)
    ends_at = time.monotonic() + SECONDS

    def deposit(lab):
        while time.monotonic() < ends_at:
            mesh.deposit(lab, entry("LVNELTEFAK", 582.3190 + next(numbers) / 1e4))
            time.sleep(1)

    def search(gateway):
        outcomes = Counter()
        while time.monotonic() < ends_at:
            status, answer = call(gateway + "/v1/search", mesh.token(0), QUERY)
            outcomes[status if status != 200 else "/".join(sorted(set(answer["coverage"]["missing"].values()))) or "good"] += 1
        return outcomes

    for lab in range(LABS):
        pool.submit(deposit, lab)
    by_gateway = list(pool.map(search, mesh.layout["gateways"] * 2))
    need("there was no election", leader_of(mesh.nodes("directory")) == leader)
    outcomes = sum(by_gateway, Counter())
    print(dict(outcomes), "by gateway:", [f"{(both := a + b).total() - both['good']}/{both.total()}" for a, b in zip(by_gateway, by_gateway[8:])])
sys.exit(outcomes["good"] < 0.99 * outcomes.total())
