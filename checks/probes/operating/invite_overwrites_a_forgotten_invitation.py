"""P38: `admin invite` must not overwrite another lab's unused invitation.

hill is invited, and then dale, both with a node-1. The administrator's folder is restored in between, unless `control` is given."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

with founded(OperatedMesh) as mesh:
    mesh.back_up()
    mesh.invite("hill", "node-1")
    if "control" not in sys.argv:
        mesh.restore_admin_folder()
    if mesh.run("admin", "invite", "dale", "--node", "node-1", "--contact", "curator@dale.example", "--leaf", mesh.leaves[0]).returncode:
        sys.exit(print("holds"))
    until("hill joins with the file that was named for it", lambda: mesh.try_to_join("node-1", folder="hill").returncode == 0)
    mesh.start("hill")
    mesh.deposit("hill", 1)
    hits = until("the deposit is found", lambda: mesh.search([1])[2].get(1))
    print("the deposit of hill is answered as", hits)
    sys.exit(hits != [("hill", 1)])
