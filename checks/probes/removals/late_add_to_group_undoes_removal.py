"""removals.md: "`reinstate-lab` and `add-to-group` name the suspensions or removals that they end, and so never end a later one."
They name nothing until they are applied. If a short cut holds up a follower's copy of `add-to-group`, the command succeeds through another
replica, and `remove-from-group` is then confirmed, the late copy puts the researcher back for good. `reinstate-lab` does the same."""
import json, sys, time

from checks.harness.faults import cut_off
from checks.harness.nodes import all_well, leader_of
from checks.harness.scene import staged
from checks.harness.users import admin
from checks.harness.verdict import unstaged

with staged("--labs", 1, "--network-faults") as mesh:
    replicas, faults = mesh.nodes("directory"), mesh.folder / "faults.toml"
    all_well(replicas)
    members = lambda: json.loads(admin(mesh.folder, "groups", "--json").stdout)["groups"].get("trusted", [])
    revived = False
    for attempt in range(20):  # the command picks its first replica at random, and the scene needs the follower that is cut off
        leader = leader_of(replicas)
        follower = replicas[replicas.index(leader) - 1]
        cut_off(mesh, [leader], [follower])
        time.sleep(0.2)
        began = time.monotonic()
        added = admin(mesh.folder, "add-to-group", "trusted", "researcher-0000")
        took = time.monotonic() - began
        removed = admin(mesh.folder, "remove-from-group", "trusted", "researcher-0000")
        if added.returncode or removed.returncode or members():
            unstaged(f"the commands failed with one link cut: {added.stderr} {removed.stderr}")
        cut_for = time.monotonic() - began
        faults.unlink()
        time.sleep(1.5)
        all_well(replicas)
        revived = bool(members())
        print(f"add-to-group took {took:.1f} s, the removal was confirmed, the cut ended after {cut_for:.1f} s; the group now has {members()}")
        if revived:
            break
sys.exit(revived)
