"""access.md promises that `policy block NAME` stops a researcher at once, and names no limit; journal/access.md admits one. Removed
names are remembered for good, so once a policy has ever named 30,000, no new name can be blocked, although the policy is empty. Nothing
short of deleting policy.toml at every node mends that."""
import json, sys

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import unstaged, until

with staged("--labs", 1, "--guarded") as mesh:
    change = lambda names: mesh.at_lab(0, "/v1/policy", json.dumps({"researchers": names, "based_on": mesh.at_lab(0, "/v1/policy/version")[1]}).encode(), "PATCH")
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    print("control, a block at first:", change({"researcher-0001": "blocked"})[0], change({"researcher-0001": None})[0])
    names = [f"guest-{number}" for number in range(29_999)]
    for start in range(0, len(names), 3000):
        for permission in ("trusted", None):
            if change(dict.fromkeys(names[start:start + 3000], permission))[0] != 200:
                unstaged("the policy does not take 3,000 names")
    print("the policy:", mesh.at_lab(0, "/v1/policy")[1])
    print("a block:", reply := change({"researcher-0000": "blocked"}))
    print("the researcher gets", found := mesh.ask("PEPTIDEWWK"))
sys.exit(bool(found[0]))
