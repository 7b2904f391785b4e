"""A node does not start on another lab's disk.

A backup of hill's `log/` has no mark of its owner, as none that 0.3.0 made has. It is restored into dale's by mistake. hill's spectra must not become
dale's deposits. With `control` the backup has the mark."""
import shutil
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

with founded(OperatedMesh) as mesh:
    for lab, number in (("hill", 1), ("dale", 2)):
        mesh.join(lab)
        mesh.deposit(lab, number)
    mesh.stop("hill", "dale")
    for file in (mesh.folder / "hill/data/log").glob("*" if "control" in sys.argv else "*.deposit"):
        shutil.copy(file, mesh.folder / "dale/data/log")
    mesh.start("dale")
    print("hill's spectrum is found in", found := within(25, lambda: mesh.search([1])[2].get(1)))
    sys.exit(bool(found))
