"""ACCESS-4. 0.3.0 (SPECTRAMESH_OLD) wrote the invitation with which a lab moves to a new machine. The old machine must not answer a researcher
who is blocked at the new one. With `control`, this release writes it, with --replace."""
import os
import shutil
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until
from checks.probes.kits.second_machine import leaks_after_a_block_at

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh, founder=os.environ["SPECTRAMESH_OLD"]) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill")
    new, mesh.binary = mesh.binary, mesh.binary if CONTROL else os.environ["SPECTRAMESH_OLD"]
    mesh.invite("hill", replace=CONTROL)
    mesh.binary = new
    until("the new machine joins", lambda: mesh.try_to_join("hill", folder="new").returncode == 0)
    shutil.copytree(mesh.folder / "hill/data/log", mesh.folder / "new/data/log")
    mesh.start("new")
    sys.exit(leaks_after_a_block_at(mesh, "new", "hill"))
