"""REM-7: a lab that has left is in no answer, and answers are complete without it. Only one with `stale_members` may still name it.

A gateway is cut off from the directory while a lab leaves. The batches that are under way as the cut heals name the lab, without that flag."""
import json, os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need

with staged("--labs", 3, "--network-faults", "--wan", "global") as mesh:
    fill(mesh)
    set_faults(mesh, cuts(mesh.nodes("directory"), mesh.nodes("gateway")[:1]))
    time.sleep(3)
    need("the lab leaves", mesh.at_lab(0, "/v1/membership", method="DELETE")[0] == 200)
    time.sleep(12)
    body, end = json.dumps({"spectra": queries(1), "deadline_ms": 3000}).encode(), time.monotonic() + 6

    def ask(place):
        time.sleep(place / 100)
        seen = []
        while time.monotonic() < end:
            status, answer = call(mesh.layout["gateways"][0] + "/v1/search", mesh.token(0), body)
            seen += [answer["coverage"]] if status == 200 else []
            time.sleep(0.02)
        return seen

    with ThreadPoolExecutor(40) as pool:
        asking = pool.map(ask, range(40))
        time.sleep(2)
        set_faults(mesh, "")
        seen = [coverage for each in asking for coverage in each]
need("some answers are from the cut", any(coverage.get("stale_members") for coverage in seen))
wrong = [coverage for coverage in seen if "lab-0000" in coverage["missing"] and not coverage.get("stale_members")]
print(f"{len(wrong)} of {len(seen)} answers name the lab without `stale_members`")
sys.exit(bool(wrong))
