"""REM-9, ACC-1: a suspension and a change of group are in force within 10 s at every gateway that reaches the directory. Gateways that are at work are
paused, while a lab is suspended and a researcher is removed from the only group that another lab answers. They wake 11 s later. A batch that gives up
waiting for the read is routed by the old view, and is answered since the read comes while it is at the labs. The argument is `deadline_ms`, and 10000 is the control."""
import json, sys, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checks.harness.client import call
from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill, is_recorded
from checks.harness.verdict import need

BODY = json.dumps({"spectra": queries(1), "k": 100, "deadline_ms": int(sys.argv[1]) if sys.argv[1:] else 1000}).encode()
SUSPENDED, CLOSED = "lab-0000", "lab-0001"

with staged("--labs", 8, "--wan", "global") as mesh, ThreadPoolExecutor(200) as pool:
    fill(mesh)
    name, wrong = mesh.layout["researchers"][0]["name"], Counter()
    run = lambda *command: need(" ".join(command), mesh.run(*command).returncode == 0)

    def labs_with_hits(gateway):
        status, answer = call(gateway + "/v1/search", mesh.token(0), BODY)
        return {hit["lab"] for hit in answer["results"][0]["hits"]} if status == 200 else set()

    def burst():
        asked = []
        for _ in range(12):
            asked += [pool.submit(labs_with_hits, gateway) for gateway in mesh.layout["gateways"]]
            time.sleep(0.05)
        return Counter(lab for each in asked for lab in each.result() & {SUSPENDED, CLOSED})

    run("admin", "add-to-group", "friends", name)
    run("policy", "trust", "--group", "friends", "--lab", CLOSED)
    run("policy", "block", "--everyone", "--lab", CLOSED)
    for _ in range(3):
        time.sleep(3)
        need("both labs give hits", len(burst()) == 2)
        with paused(*mesh.nodes("gateway")):
            need("the lab is suspended", is_recorded(mesh, "suspend-lab", SUSPENDED))
            need("the researcher is removed", is_recorded(mesh, "remove-from-group", "friends", name))
            time.sleep(11)
        wrong += (found := burst())
        print(f"of 96 answers, {found[SUSPENDED]} have hits of the suspended lab, and {found[CLOSED]} of the lab that answers only the group")
        run("admin", "reinstate-lab", SUSPENDED)
        run("admin", "add-to-group", "friends", name)
sys.exit(bool(wrong))
