"""A leaf is cut off from the lab and from the directory, whose replicas then restart and forget it. It still rules the lab out for a
researcher whom the lab blocks, so `policy block` must name it."""
import json

from checks.harness.faults import cuts, set_faults
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until

LEAF = "leaf-0-0"


def the_leaf_is_named():
    with staged("--labs", 1, "--network-faults") as mesh:
        def block():
            return mesh.run("policy", "block", "researcher-0000", "--lab", "lab-0000", "--json")

        def is_known():
            return any(node["name"] == LEAF and node["labs_up"] for node in json.loads(mesh.run("status", "--json").stdout)["nodes"])

        until("the lab takes a deposit", lambda: mesh.deposit(0, entry("PEPTIDEWWK")) == 201)
        until("the leaf serves the lab", is_known)
        replicas, leaf = mesh.nodes("directory"), [node for node in mesh.nodes("aggregator") if node["name"] == LEAF]
        set_faults(mesh, cuts(leaf, replicas + mesh.nodes("lab")))
        until("the cut is felt", lambda: not is_known())
        stop(mesh, *replicas)
        for replica in replicas:
            start(mesh, replica)
        all_well(replicas)
        until("the lab is searched again", lambda: mesh.ask("PEPTIDEWWK")[0])
        if (done := block()).returncode != 3 or LEAF not in json.loads(done.stdout)["unheard_nodes"]:
            return f"it exits with {done.returncode}: {done.stdout}"
        set_faults(mesh)
        until("the command succeeds after the cut", lambda: block().returncode == 0, 60)


judge(the_leaf_is_named)
