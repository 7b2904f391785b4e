"""levels.md: nodes of 0.4.0 work beside newer ones. They can read no bars, and their labs may hold entries that name no peptide.

Every third aggregator and lab stays on the release in SPECTRAMESH_LAST. Answers must be complete and exact, with and without those entries."""
import os
import random
import time

from checks.harness.machine import BINARY
from checks.harness.nodes import all_well
from checks.harness.scene import staged, start, stop
from checks.harness.verdict import need, until
from checks.probes.kits.replicates import NEVER_HURRIED, Replicates, spy_in_place_of, take_bars

LABS = 24
need("SPECTRAMESH_LAST names the binary of 0.4.0", LAST := os.environ.get("SPECTRAMESH_LAST"))

with staged("--labs", LABS + 1, *NEVER_HURRIED, binary=LAST) as mesh:
    labs, nodes = Replicates(mesh), mesh.nodes("lab")
    for lab in range(LABS + 1):
        labs.deposit(lab, f"X[INFO:{lab}]" if lab % 4 == 1 else None)
    old = [node for role in ("regional", "leaf", "lab") for node in mesh.nodes(role)[2::3]]
    stop(mesh, *(new := [node for node in mesh.layout["nodes"] if node not in old]))
    for node in new:
        node["argv"][0] = BINARY
        start(mesh, node)
    all_well(mesh.layout["nodes"], 60)
    spy = spy_in_place_of(mesh, nodes[LABS])
    labs.hits = [[hit for hit in hits if hit[1] != nodes[LABS]["lab"]] for hits in labs.hits]
    with labs.under(lambda: labs.renew(random.randrange(0, LABS, 2))):
        time.sleep(15)
    for gateway in mesh.layout["gateways"]:
        until("a complete answer", lambda at=gateway: labs.search(at, named_only=True) or labs.answers[-1][1]["status"] == "complete")
    assert not (wrong := labs.wrong_answers()), f"{len(wrong)} wrong, such as {wrong[0]}"
    print((bars := take_bars(spy)).total(), "bars")
    need("bars are sent", bars)
