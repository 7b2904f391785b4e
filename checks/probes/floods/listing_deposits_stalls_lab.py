"""limits.md: "No single client can stop a gateway, a lab or the registrar for the others", and a lab that no fault has touched is to be covered.
But `GET /v1/deposits` decrypts every name and writes the whole list on the lab's one async thread, which also serves its searches. Once a lab has a year's
deposits at one a minute, each `lab deposits`, `withdraw` or start of `watch` makes it `stalled` for everybody. The control is the same lab with nobody listing."""
import json, sys, threading, time, urllib.request
from collections import Counter

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, until
from checks.probes.kits.long_service import age

DEPOSITS = 525_600

with staged("--labs", 1) as mesh:
    if mesh.deposit(0, entry("PEPTIDEWWK")) != 201:
        unstaged("no deposit")
    age(mesh, mesh.nodes("lab"), 2, DEPOSITS, how="retired")  # so that it needs no file for them
    until("the lab is covered", lambda: mesh.ask("PEPTIDEWWK")[1]["covered"] == {"lab-0000": DEPOSITS})
    time.sleep(5)
    lab, rows = mesh.layout["labs"][0], []

    def outcomes(while_true):
        seen = Counter()
        while while_true():
            found, coverage = mesh.ask("PEPTIDEWWK")
            seen["covered" if found else coverage["missing"].get("lab-0000", "refused")] += 1
        return seen

    def list_three_times():
        for _ in range(3):
            began = time.monotonic()
            request = urllib.request.Request(lab["deposit_url"] + "/v1/deposits", headers={"Authorization": f"Bearer {lab['token']}"})
            with urllib.request.urlopen(request, timeout=60) as reply:
                waited, body = time.monotonic() - began, reply.read()
            rows.append(body.count(b'"digest"'))
            print(f"a list of {rows[-1]:,} deposits and {len(body) / 1e6:.0f} MB begins after {waited:.1f} s")
            time.sleep(4)

    end = time.monotonic() + 12
    print("control:", dict(control := outcomes(lambda: time.monotonic() < end)))
    if set(control) != {"covered"}:
        unstaged("the lab is missing even while nobody lists")
    (curator := threading.Thread(target=list_three_times)).start()
    print("while its curator lists three times:", dict(seen := outcomes(curator.is_alive)))
sys.exit(set(seen) != {"covered"} or rows != [DEPOSITS] * 3)
