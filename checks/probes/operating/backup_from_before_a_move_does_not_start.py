"""The replicas move one at a time by guide/tree.md, each with only its own address changed in its file. The directory is then restored by
design/directory.md from a backup that is older than the moves. It must come back. With `control`, the backup is made after the moves."""
import shutil
import sys

from checks.harness.client import text_at
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within
from checks.probes.kits.moved_replicas import move_replicas

with founded(OperatedMesh) as mesh:
    if "control" not in sys.argv[1:]:
        mesh.back_up()
    move_replicas(mesh)
    if "control" in sys.argv[1:]:
        mesh.back_up()
    mesh.stop(*mesh.replicas)
    for replica in mesh.replicas:
        shutil.rmtree(mesh.folder / replica / "data")
        copy_folder(mesh.folder / "backup/directory", mesh.folder / replica / "data")
    mesh.start(*mesh.replicas)
    holds = within(12, lambda: all(mesh.health(replica) == 200 for replica in mesh.replicas))
    print("holds" if holds else f"all three run, and slot 0 waits for: {text_at('http://' + mesh.http['directory-0'] + '/healthz', 3)[1]}")
    sys.exit(not holds)
