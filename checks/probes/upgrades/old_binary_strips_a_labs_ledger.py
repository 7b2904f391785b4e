""""A binary that is too old exits 1 and harms nothing." guide/upgrading.md: "a folder that 0.3 has used cannot go back".
"A number in a receipt or an answer never changes its content", also across a restore of the directory.

The binary in SPECTRAMESH_OLD (0.2.0) is started by mistake on an upgraded lab's folder, and the directory is restored before the lab has its right binary
again. The lab's disk never goes back, so every receipt must keep its number. With `control`, the lab is only stopped meanwhile."""
import os
import sys
import time

from checks.harness.machine import BINARY
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import need, until, within

need("SPECTRAMESH_OLD names the binary of 0.2.0", OLD := os.environ.get("SPECTRAMESH_OLD"))
with founded(OperatedMesh, binary=OLD) as mesh:
    mesh.join("hill")
    owed = {1: [("hill", mesh.deposit("hill", 1)["deposit"])]}
    mesh.stop(*(everybody := list(mesh.running)))
    mesh.binary = BINARY
    mesh.start(*everybody)
    mesh.until_healthy(*mesh.replicas, "hill")
    mesh.back_up()
    owed |= {number: [("hill", mesh.deposit("hill", number)["deposit"])] for number in (2, 3, 4)}
    need("a withdrawal", mesh.at_lab("hill", f"/v1/files/{mesh.deposit('hill', 2)['digest']}", method="DELETE")[0] == 200)
    owed[2] = []
    time.sleep(12)
    until("all is searched", lambda: mesh.search(list(owed))[2] == owed)

    mesh.stop("hill")
    if "control" not in sys.argv[1:]:
        mesh.binary = OLD
        mesh.start("hill")
        time.sleep(5)
        print("the old binary", "runs" if mesh.running["hill"].poll() is None else "has refused the folder")
        mesh.stop("hill")
        mesh.binary = BINARY
    mesh.restore_directory()
    mesh.start("hill")
    holds = within(30, lambda: (answer := mesh.search(list(owed)))[0] == "complete" and answer[2] == owed)
    print(f"receipts: {owed}\nanswer: {mesh.search(list(owed))}")
    sys.exit(not holds)
