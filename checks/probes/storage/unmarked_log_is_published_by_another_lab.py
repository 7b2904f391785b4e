"""SAVE-11. A backup of hill's `log/` has no mark, like all that 0.3.0 made. It is restored at dale, which has no deposit of its own.
dale must not publish hill's file. With `control`, the backup has its mark."""
import shutil
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.join("dale", start=False)
    shutil.copytree(mesh.folder / "hill/data/log", mesh.folder / "dale/data/log", ignore=None if CONTROL else shutil.ignore_patterns("belongs-to-*"))
    mesh.start("dale")
    is_published = within(12, lambda: ("dale", 1) in mesh.search([1])[2].get(1, []))
    print("a search gets", mesh.search([1]))
    sys.exit(bool(is_published))
