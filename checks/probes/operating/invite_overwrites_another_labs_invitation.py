"""P38. "A lab's name stands for one lab", and "Send FILE to the lab, privately".

Two labs are invited in a row, each with a node named node-1. The first lab is then sent the file that its command named. `control` names the nodes apart.
"""

import re
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until

with founded(OperatedMesh) as mesh:
    said = mesh.admin("invite", "hill", "--node", "node-1", "--contact", "curator@hill.example")
    second = mesh.run("admin", "invite", "dale", "--node", "dale-1" if "control" in sys.argv else "node-1", "--contact", "curator@dale.example")
    print(said, second.stdout + second.stderr, sep="\n")
    need("hill joins", mesh.try_to_join(re.search(r"Send (\S+)\.invitation", said)[1], folder="hill").returncode == 0)
    mesh.start("hill")
    mesh.deposit("hill", 1)
    hits = until("the deposit is found", lambda: mesh.search([1])[2].get(1))
    print("the deposit of hill is answered as", hits)
    sys.exit(hits != [("hill", 1)])
