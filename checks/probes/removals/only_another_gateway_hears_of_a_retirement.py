"""promises.md: a retired deposit's hits stop within 10 s. A lab, all aggregators and one gateway are cut off from the directory.
The other gateway hears it, and reaches the lab. The administrator retires one of the lab's deposits."""
import json, time

from checks.harness.client import call
from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import PEAKS, PRECURSORS, entry
from checks.harness.verdict import judge, until

QUERY = json.dumps({"spectra": [{"precursor_mz": PRECURSORS["PEPTIDEWWK"], "charge": 2, **PEAKS}]}).encode()


def the_hits_stop():
    with staged("--labs", 1, "--network-faults") as mesh:
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        set_faults(mesh, cuts(mesh.nodes("directory"), mesh.nodes("gateway")[:1] + mesh.nodes("aggregator") + mesh.nodes("lab")))
        time.sleep(1)
        until("it is retired", lambda: mesh.run("admin", "retire", "lab-0000", 1, "--yes").returncode == 3, 0)
        time.sleep(10.5)
        status, answer = call(mesh.layout["gateways"][0] + "/v1/search", mesh.token(0), QUERY)
        return status == 200 and answer["results"][0]["hits"] and f"the answer has the hit, with {answer['coverage']}"


judge(the_hits_stop)
