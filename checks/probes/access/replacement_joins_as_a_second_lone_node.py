"""ACCESS-4, P18. The only machine of hill is lost and revoked. Its replacement and a further node are invited together, and the further one joins first.
The replacement then joins with no peer, and a block that it confirms must hold. `control`: it is invited only after the further node has joined."""
import shutil
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until
from checks.probes.kits.second_machine import leaks_after_a_block_at

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    has_flag = "--replace" in mesh.admin("invite", "--help")
    mesh.join("hill", start=False)
    shutil.rmtree(mesh.folder / "hill")
    mesh.admin("revoke-certificate", "hill")
    if not CONTROL:
        mesh.invite("hill", replace=has_flag)
    mesh.join("hill", "hill-2")
    mesh.deposit("hill-2", 1)
    until("it is found", lambda: mesh.search([1])[2].get(1))
    mesh.stop("hill-2")
    if CONTROL:
        mesh.invite("hill", replace=has_flag)
    done = mesh.try_to_join("hill")
    print("join:", done.returncode, done.stderr.strip())
    if done.returncode:
        sys.exit(0)
    mesh.start("hill")
    sys.exit(leaks_after_a_block_at(mesh, "hill", "hill-2"))
