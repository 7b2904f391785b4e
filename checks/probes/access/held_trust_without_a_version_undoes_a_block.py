"""ACC-3: "Of two concurrent changes the stricter counts." A client of the API sends `trusted` without `based_on`. The network holds that up, and the curator
gives up on it and blocks the researcher. Then the earlier request arrives. With CONTROL=1 it names the version that it was based on."""
import json, os, time

from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, need, until

NAME = "researcher-0000"


def the_block_stands():
    with staged("--labs", 1, "--guarded") as mesh:
        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("it is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
        held_up = {"researchers": {NAME: "trusted"}}
        if os.environ.get("CONTROL"):
            held_up["based_on"] = mesh.at_lab(0, "/v1/policy/version")[1]
        need("the block gets 200", mesh.run("policy", "block", NAME, "--lab", "lab-0000").returncode == 0)
        until("it is in force", lambda: mesh.ask("PEPTIDEWWK")[1]["missing"] == {"lab-0000": "declined"}, 5)
        status = mesh.at_lab(0, "/v1/policy", json.dumps(held_up).encode(), "PATCH")[0]
        print("the held request gets", status)
        time.sleep(2)
        if hits := mesh.ask("PEPTIDEWWK")[0]:
            return f"the blocked researcher gets {hits}"


judge(the_block_stands)
