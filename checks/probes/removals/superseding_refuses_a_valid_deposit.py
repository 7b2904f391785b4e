"""LIV-3: with one node down, "A lab of three also goes on taking deposits." In a lab that never ran an earlier release, one node of three
is down. A curator deposits a library with a modification given by its mass, withdraws it, and deposits it with the modification's name.
That is refused for good, also once the node is back. With CONTROL=1 no node is down."""
import os, sys

from checks.harness.nodes import until_healthy
from checks.harness.scene import staged, start, stop
from checks.harness.users import at_node, listed
from checks.harness.verdict import need, until

with staged("--labs", 1, "--lab-replicas", 3) as mesh:
    nodes = mesh.nodes("lab")
    until_healthy(*nodes)
    until("the lab is settled", lambda: not any(at_node(mesh, node, "/v1/deposits?confirmed=true")[1].get("unsettled") for node in nodes))
    away = [] if os.environ.get("CONTROL") else nodes[-1:]
    stop(mesh, *away)
    (file := mesh.folder / "library.mgf").write_text("BEGIN IONS\nSEQ=PEPK\nPEPMASS=270.655\nCHARGE=2+\n200.1 5.0\nEND IONS\n")
    deposit = lambda modification: mesh.run("deposit", file, "--fixed-modification", modification, "--lab", "lab-0000")
    need("the first reading is deposited", deposit("+70.0419@K").returncode == 0)
    for node in away:
        start(mesh, node)
    until_healthy(*nodes)
    need("it is withdrawn", mesh.at_lab(0, "/v1/deposits/1", method="DELETE")[0] == 200)
    done = deposit("Crotonaldehyde@K")
    print(done.returncode, done.stdout, done.stderr, [(row["deposit"], row.get("withdrawn")) for row in listed(mesh)])
sys.exit(done.returncode != 0)
