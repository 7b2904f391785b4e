""""A revoked token ... is shut out within 10 s." "Suspending ... and changing a group take effect within 10 s."

One gateway is cut off from the directory, and from nothing else: its aggregators and the labs still hear it. The administrator revokes a token, takes a
researcher out of the one group that a lab answers, and suspends the other lab. Each command must take effect at that gateway, or else fail and name it.
Other researchers must still be served. With `control` there is no cut."""
import json
import sys
import time

from checks.harness.client import call
from checks.harness.faults import cuts, set_faults
from checks.harness.scene import staged
from checks.harness.spectra import library, peptide_number, spectrum_of
from checks.harness.verdict import need, unstaged, until

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with staged("--labs", 2, "--guarded", "--network-faults") as mesh:
    names, gateway = [it["name"] for it in mesh.layout["researchers"]], mesh.nodes("gateway")[0]

    def labs_with_hits(researcher):
        status, answer = call(
            gateway["status_url"] + "/v1/search",
            mesh.token(researcher),
            json.dumps({"spectra": [spectrum_of(peptide_number(it)) for it in (0, 1)], "deadline_ms": 3000}).encode(),
        )
        return {hit["lab"] for result in answer["results"] for hit in result["hits"]} if status == 200 else set()

    for lab in (0, 1):
        until("a deposit is taken", lambda lab=lab: mesh.deposit(lab, library([lab]).encode()) == 201)
    for words in (
        ["admin", "add-to-group", "friends", *names[:3]],
        ["policy", "allow", "--group", "friends", "--lab", "lab-0000"],
        ["policy", "block", "--everyone", "--lab", "lab-0000"],
    ):
        until(words, lambda words=words: mesh.run(*words).returncode == 0)
    until("the members get hits of both labs", lambda: all(len(labs_with_hits(it)) == 2 for it in range(3)))
    if "control" not in sys.argv:
        set_faults(mesh, cuts([gateway], mesh.nodes("directory")))
        time.sleep(2)
    orders = {"the revoked token": (["revoke-researcher", names[1]], lambda: labs_with_hits(1)),
              "the former member of the group": (["remove-from-group", "friends", names[2]], lambda: labs_with_hits(2) & {"lab-0000"}),
              "the suspended lab": (["suspend-lab", "lab-0001"], lambda: labs_with_hits(0) & {"lab-0001"})}
    done = {what: mesh.run("admin", *words) for what, (words, _) in orders.items()}
    need("each command succeeds or names the gateway", all(not it.returncode or gateway["name"] in it.stdout + it.stderr for it in done.values()))
    began, faults = time.monotonic(), 0
    for wait in (12, 33):
        time.sleep(wait)
        for what, (_, leak) in orders.items():
            faults += bool((labs := leak()) and done[what].returncode == 0)
            print(f"{time.monotonic() - began:.0f} s after exit {done[what].returncode}, {what}: hits of {sorted(labs)}")
        if wait == 12 and not any("lab-0000" in labs_with_hits(0) for _ in range(5)):
            faults += not print("a researcher in good standing is not served")
sys.exit(bool(faults))
