"""P38, not wholly fixed. "A lab's name stands for one lab", and "Send FILE to the lab, privately".

hill's node-1 needs a new key, and is invited with --replace. dale is invited next, with a node-1 too. The file that the first command named must still be
hill's. `control` names the nodes apart."""
import re
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until

with founded(OperatedMesh) as mesh:
    mesh.join("hill", "node-1", start=False)
    said = mesh.admin("invite", "hill", "--node", "node-1", "--contact", "hill@example.org", "--replace")
    second = mesh.run("admin", "invite", "dale", "--node", "dale-1" if "control" in sys.argv else "node-1", "--contact", "curator@dale.example")
    print(said, second.stdout + second.stderr, sep="\n")
    need("hill's new machine joins", mesh.try_to_join(re.search(r"Send (\S+)\.invitation", said)[1], folder="hill").returncode == 0)
    mesh.start("hill")
    mesh.deposit("hill", 1)
    hits = until("the deposit is found", lambda: mesh.search([1])[2].get(1))
    print("the deposit of hill is answered as", hits)
    sys.exit(hits != [("hill", 1)])
