"""ACCESS-6, GEN-2. "From level 16 ... a node that starts without a change that was once saved answers nobody."

A lab blocks ada at level 15. The mesh is stopped and upgraded, which raises the level, and all stay connected for 20 s. The lab's machine is then
restored. Ada must get no hit.
With `control` they stay connected for 65 s."""
import os
import shutil
import signal
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import unstaged, until, within

sys.excepthook = lambda *error: unstaged(repr(error[1]))
with founded(OperatedMesh, binary=os.environ["SPECTRAMESH_OLD"]) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill")
    copy_folder(mesh.folder / "hill", mesh.folder / "copy")
    mesh.start("hill")
    until("ada gets the hit", lambda: mesh.search([1])[2].get(1))
    until("the block", lambda: mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"]).returncode == 0)
    mesh.upgrade_stopped()
    time.sleep(65 if "control" in sys.argv else 20)
    mesh.stop("hill", how=signal.SIGKILL)
    shutil.rmtree(mesh.folder / "hill")
    copy_folder(mesh.folder / "copy", mesh.folder / "hill")
    mesh.start("hill")
    leak = within(10, lambda: mesh.search([1])[2].get(1), 0.2)
    print("the blocked researcher gets", mesh.search([1]))
    sys.exit(bool(leak))
