"""REMOVE-8. guide/operating.md: "If nodes of several labs or roles bear the same name, `revoke-certificate` refuses that name". Its help says that it
cancels "any invitation in its name". hill runs a node `node-1`. dale's invitation for its own `node-1` has gone astray, and is cancelled.
hill must stay in the mesh. With `control`, dale has used its invitation first."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill", "node-1")
    mesh.deposit("node-1", 1)
    until("hill is searched", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    mesh.invite("dale", "node-1")
    if "control" in sys.argv[1:]:
        need("dale joins", mesh.try_to_join("node-1", folder="dale").returncode == 0)
    done = mesh.run("admin", "revoke-certificate", "node-1")
    is_out = within(6, lambda: "hill" in (mesh.search([1])[1].get("missing") or {})) and not within(3, lambda: mesh.search([1])[2].get(1))
    print(f"exit {done.returncode}: {done.stdout.split()}, and then {mesh.search([1])[1]}" if is_out else "holds")
    sys.exit(bool(is_out))
