"""H11. "`--replace` saves a new reading under a new number and withdraws the old deposit. After a confirmed withdrawal, hits stop within 10 s."

The gateways and one node of a lab of two are cut off from the directory. The other node gives a receipt with `replaced: 1`, and crashes.
Its peer then vouches for both readings for as long as that lasts. In the control, the crash comes 2 s later.
"""
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cut_off
from checks.harness.scene import crash, staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 2, "--network-faults") as mesh:
    (first, second), token = mesh.nodes("lab"), mesh.layout["labs"][0]["token"]
    run = f"{first['status_url']}/v1/deposits?name=run.mgf&revision=3&sources={'ab' * 32}"

    def searched() -> list[int] | None:
        status, answer = mesh.search([spectrum_of(peptide_number(1))], distinct="spectrum", min_score=0.99)
        return sorted(hit["deposit"] for hit in answer["results"][0]["hits"]) if status == 200 and answer["coverage"]["covered"] else None

    need("the first reading", call(run, token, library([1, 2]).encode())[0] == 201)
    until("it is searched", lambda: searched() == [1])
    cut_off(mesh, [second, *mesh.nodes("gateway")], mesh.nodes("directory"))
    time.sleep(2)
    status, receipt = call(run + "&replace=1", token, library([1]).encode())
    need(f"the replacement: {receipt}", status == 201 and receipt["replaced"] == 1)
    if "control" in sys.argv:
        time.sleep(2)
    crash(mesh, first)
    time.sleep(15)
    print("15 s after the receipt that says `replaced: 1`, the run has hits in the deposits", found := until("the lab is covered", searched))
    sys.exit(found != [2])
