"""P33. "`status --lab` and `lab doctor` give the true cause, since when, and advice", and "a power cut that loses nothing still heals with no operator".

One node of three dies for good. The administrator revokes it, as `status --lab` advises, and is told that the lab is well. Then the power fails.
With `control`, the node has not died.
"""

import json
import signal
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    def findings():
        return json.loads(until("status answers", lambda: mesh.run("status", "--lab", "hill", "--json").stdout))["findings"]

    peers = {node: mesh.new_address() for node in ("hill-1", "hill-2", "hill-3")}
    for node, own in peers.items():
        mesh.join("hill", node, "--peer-listen", own, *[f"--peer={other}" for other in peers.values() if other != own])
    mesh.until_healthy(*peers)
    mesh.deposit("hill-1", 1)
    if "control" not in sys.argv:
        mesh.stop("hill-3", how=signal.SIGKILL)
        print("advice:", until("the dead node is named", lambda: [it["advice"] for it in findings() if it["cause"] == "crashed"]))
        mesh.admin("revoke-certificate", "hill-3")
    passed_for_well = within(15, lambda: not findings())
    print("status calls the lab well:", passed_for_well)

    running = list(mesh.running)
    mesh.kill_all()
    mesh.start(*running)
    mesh.until_healthy(*mesh.replicas)
    if within(40, lambda: mesh.search([1])[0] == "complete"):
        sys.exit(0)
    found = findings()
    print("40 s after the power cut:", mesh.search([1]), *[(it["cause"], it["what"], it["advice"]) for it in found], sep="\n")
    sys.exit(passed_for_well or all(it["cause"] == "behind" and "by itself" in it["advice"] for it in found))
