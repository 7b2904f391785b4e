"""guide/tree.md: "a change of the tree needs no edit or restart of any other node". guide/watching.md: `lab doctor` gives the true cause,
and exits "with 0 if they find nothing".

The replicas move one at a time, by the guide. The lab follows them, and is searched. The administrator then suspends it, and the doctor must say so.
With `control`, no replica moves."""
import json
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within
from checks.probes.kits.moved_replicas import move_replicas

with founded(OperatedMesh) as mesh:
    def doctor():
        found = json.loads(mesh.run("lab", "doctor", "--config", "hill/node.toml", "--json").stdout)
        return found["searched"], [finding["cause"] for finding in found["findings"]]

    mesh.join("hill")
    until("the doctor finds nothing", lambda: doctor() == (True, []))
    if "control" not in sys.argv[1:]:
        move_replicas(mesh)
    mesh.deposit("hill", 1)
    until("the lab is well", lambda: mesh.search([1])[2] == {1: [("hill", 1)]} and mesh.run("status", "--lab", "hill").returncode == 0)
    knows_it_is_searched = within(10, lambda: doctor()[0] is True)
    print("a well lab:", doctor())
    mesh.admin("suspend-lab", "hill")
    finds_the_cause = within(15, lambda: "suspended" in doctor()[1])
    print("a suspended lab:", doctor())
    sys.exit(not (knows_it_is_searched and finds_the_cause))
