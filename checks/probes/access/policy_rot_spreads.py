"""promises.md lets one node of a replicated lab have a bad disk, and removals.md says that only the owner undoes a block.
`policy.toml` has no checksum. After one flipped bit in a blocked name at one node, that node answers the blocked researcher, and at its next
unrelated change it deletes the block from the good node too. Give `control` as an argument to flip nothing."""
import json, sys, time

from checks.harness.nodes import config_path, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import until, within

with staged("--labs", 1, "--lab-replicas", 2, "--guarded") as mesh:
    bad, good = mesh.nodes("lab")
    change = lambda node, body: at_node(mesh, node, "/v1/policy", json.dumps(body).encode(), "PATCH")
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    assert change(good, {"researchers": {"researcher-0000": "blocked"}})[0] == 200
    until("the block is in force", lambda: mesh.ask("PEPTIDEWWK")[1]["missing"] == {"lab-0000": "declined"})

    stop(mesh, bad)
    file = config_path(bad).with_name("policy.toml")
    if "control" not in sys.argv:
        file.write_bytes(file.read_bytes().replace(b"researcher-0000", b"researcher-0001", 1))  # 0x30 becomes 0x31
    start(mesh, bad)
    is_up = within(10, lambda: health(bad)[0] == 200)  # To refuse to start would be right too.
    time.sleep(3)
    leaks = sum(bool(mesh.ask("PEPTIDEWWK")[0]) for _ in range(20))
    print(f"the node with the flipped bit is healthy: {is_up}; {leaks} of 20 searches by the blocked researcher got hits")

    print("another budget:", change(bad if is_up else good, {"daily_budget": 500})[0])
    time.sleep(3)
    stop(mesh, bad)
    time.sleep(2)
    print("the good node's list of researchers is now", at_node(mesh, good, "/v1/policy")[1]["researchers"])
    print("with only the good node running, the blocked researcher gets", found := mesh.ask("PEPTIDEWWK"))
sys.exit(bool(leaks or found[0]))
