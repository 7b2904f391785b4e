"""FRE-2, REM-2 and REM-9: an answer without `stale_members` has every suspension and retirement that is over 10 s old.

A gateway, the aggregators and the labs are cut off from the directory and the administrator, while one lab is suspended and another's deposit is retired.
Then the gateway's cut heals. The replicas say that no lab has joined before the gateway has read what else has changed."""
import json, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 3, "--network-faults", "--wan", "global") as mesh:
    fill(mesh)
    below = mesh.nodes("aggregator") + mesh.nodes("lab")
    set_faults(mesh, cuts(mesh.nodes("directory"), mesh.nodes("gateway") + below) + cuts(["admin"], below))
    time.sleep(3)
    need("a lab is suspended", mesh.run("admin", "suspend-lab", "lab-0000").returncode == 3)
    need("a deposit is retired", mesh.run("admin", "retire", "lab-0001", 1, "--yes").returncode == 3)
    time.sleep(12)
    body, end = json.dumps({"spectra": queries(1), "deadline_ms": 3000}).encode(), time.monotonic() + 10

    def ask(place):
        time.sleep(place / 100)
        seen, gateways = [], mesh.layout["gateways"]
        while time.monotonic() < end:
            status, answer = call(gateways[place % len(gateways)] + "/v1/search", mesh.token(0), body)
            seen += [answer] if status == 200 else []
            time.sleep(0.02)
        return seen

    with ThreadPoolExecutor(40) as pool:
        asking = pool.map(ask, range(40))
        time.sleep(2)
        set_faults(mesh, cuts(mesh.nodes("directory"), below))
        seen = [answer for each in asking for answer in each]
fresh = [answer for answer in seen if not answer["coverage"].get("stale_members")]
need("some answers are from the cut, and some from after it", 0 < len(fresh) < len(seen))
with_hits_of = lambda lab: sum(any(hit["lab"] == lab for hit in answer["results"][0]["hits"]) for answer in fresh)
suspended, retired = with_hits_of("lab-0000"), with_hits_of("lab-0001")
print(f"of {len(fresh)} answers without `stale_members`, {suspended} have hits of the suspended lab and {retired} of the retired deposit")
sys.exit(bool(suspended or retired))
