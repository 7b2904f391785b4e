"""OP13. "A deposit keeps its date, whichever node answers, through restarts, lost disks and restores" (EXA-13). If `ledger` is lost, "it is written again"
(deposits.md).

A mesh that began at level 16 has been raised. Its directory begins again on empty disks, the lab records its deposit again, and the administrator runs
`raise-level` again, as upgrading.md says. Later the lab's only node loses its `ledger`. The deposit must still have its month.

With `control`, the mesh began at level 17. SPECTRAMESH_OLD names 0.4.0."""
import os
import shutil
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until

with founded(OperatedMesh, founder=None if "control" in sys.argv else os.environ["SPECTRAMESH_OLD"]) as mesh:
    def raise_level():
        until("the level rises", lambda: mesh.run("admin", "raise-level").returncode == 0)

    def month():
        return until("the list", lambda: (mesh.at_lab("hill", "/v1/deposits")[1] or {}).get("deposits"))[0]["deposited"]

    mesh.join("hill")
    raise_level()
    mesh.deposit("hill", 1)
    need("the deposit has a date", before := month())

    mesh.stop(*mesh.replicas)
    for replica in mesh.replicas:
        shutil.rmtree(mesh.folder / replica / "data")
    mesh.start(*mesh.replicas)
    mesh.until_healthy(*mesh.replicas)
    until("the lab is recorded again", lambda: "1 deposits" in mesh.run("status").stdout)
    raise_level()
    mesh.deposit("hill", 2)
    time.sleep(10)

    mesh.stop("hill")
    (mesh.folder / "hill/data/ledger").unlink()
    mesh.start("hill")
    mesh.until_healthy("hill")
    print("before:", before, "after:", after := month())
    sys.exit(after != before)
