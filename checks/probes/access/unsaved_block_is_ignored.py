"""access.md: "A node that starts asks its peers for the policy before it answers"; only one that reaches no peer follows an old policy.
A node that reaches its peer and hears of a block, but cannot write `policy.toml` (a full disk, or keys in a read-only folder), drops the block,
answers the blocked researcher for as long as it runs, and says that it is healthy. Give `control` as an argument to leave the folder writable."""
import json, sys, time

from checks.harness.nodes import config_path, health
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.users import at_node
from checks.harness.verdict import until, within

with staged("--labs", 1, "--lab-replicas", 2, "--guarded") as mesh:
    first, second = mesh.nodes("lab")
    assert mesh.deposit(0, entry("PEPTIDEWWK")) == 201
    until("the deposit is searched", lambda: mesh.ask("PEPTIDEWWK")[0])
    stop(mesh, second)  # access.md: "repeat the command until it succeeds, or stop that node"
    print("block:", at_node(mesh, first, "/v1/policy", json.dumps({"researchers": {"researcher-0000": "blocked"}}).encode(), "PATCH")[0])
    until("the block is in force", lambda: mesh.ask("PEPTIDEWWK")[1]["missing"] == {"lab-0000": "declined"})

    keys = config_path(second).parent
    keys.chmod(0o700 if "control" in sys.argv else 0o500)
    start(mesh, second)
    within(10, lambda: health(second)[0] == 200)  # To stay away would be right too.
    time.sleep(5)
    with_both = sum(bool(mesh.ask("PEPTIDEWWK")[0]) for _ in range(20))
    print(f"both nodes run and reach each other: {with_both} of 20 searches by the blocked researcher got hits; /healthz: {health(second)}")
    stop(mesh, first)
    time.sleep(2)
    alone = sum(bool(mesh.ask("PEPTIDEWWK")[0]) for _ in range(20))
    print(f"after the first node has stopped: {alone} of 20")
    keys.chmod(0o700)
sys.exit(bool(with_both or alone))
