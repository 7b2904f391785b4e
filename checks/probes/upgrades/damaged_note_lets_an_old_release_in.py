"""O30. guide/upgrading.md: once a lab's node has run at level 18, "the old binary refuses the folder, and leaves it untouched".

The file `level` is damaged. The new release then runs on the folder at level 18, and 0.5.0 is started on it. With `control` the file is whole."""
import os
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    note = mesh.folder / "hill/data/level"
    until("level 18 is noted", lambda: note.exists() and note.read_text() == "18\n")
    time.sleep(1)
    mesh.stop("hill")
    if "control" not in sys.argv:
        note.write_bytes(b"\0\0\0")
    mesh.start("hill")
    mesh.deposit("hill", 2)
    time.sleep(5)
    mesh.stop("hill")
    mesh.binary = os.environ["SPECTRAMESH_OLD"]
    mesh.start("hill")
    refuses = within(5, lambda: mesh.running["hill"].poll() == 1)
    print("the note:", note.read_bytes(), "0.5.0 refuses:", refuses, "a deposit:", mesh.try_to_deposit("hill", 3)[0])
    sys.exit(not refuses)
