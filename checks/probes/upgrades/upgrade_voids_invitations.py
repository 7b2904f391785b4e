"""UPGRADE-4, OPS-3, OPS-4. 0.3.0 (SPECTRAMESH_OLD) writes three invitations by its guide: a further node, a new key after a revocation, and a new key
for a certificate that is not revoked, as when it has expired. Then the registrar is upgraded. Each must still work. With `control`, it stays 0.3.0."""
import os
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    leaves, (one, two) = ["--leaf", mesh.leaves[0], "--leaf", mesh.leaves[1]], (mesh.new_address(), mesh.new_address())
    mesh.join("hill", "hill", "--peer-listen", one, "--peer", two, start=False)
    for lab in ("dale", "moor"):
        mesh.join(lab, start=False)
    mesh.admin("invite", "hill", "--node", "hill-2", *leaves)
    mesh.admin("revoke-certificate", "dale")
    mesh.admin("invite", "dale", *leaves)
    mesh.invite("moor")
    if not CONTROL:
        mesh.binary = os.environ["SPECTRAMESH"]
    mesh.restart("registrar")
    until("the registrar is back", lambda: mesh.log("registrar").count("is listening") == 2)
    joins = {"hill-2": mesh.try_to_join("hill-2", "--peer-listen", two, "--peer", one), "dale": mesh.try_to_join("dale"), "moor": mesh.try_to_join("moor")}
    for node, done in joins.items():
        print(node, done.returncode, done.stderr.strip())
    sys.exit(any(done.returncode for done in joins.values()))
