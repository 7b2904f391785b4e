"""O25. guide/tree.md: "replicas that are restored from a backup that is older than their moves" ask the registrar. "Correct `admin.toml` too".

The directory and the administrator's folder both go back to before the moves, and `admin.toml` is corrected. With `control`, only the directory goes back."""
import shutil
import sys
import time

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within
from checks.probes.kits.moved_replicas import move_replicas

with founded(OperatedMesh) as mesh:
    time.sleep(4)
    mesh.back_up()
    move_replicas(mesh)
    mesh.stop(*mesh.replicas)
    if "control" not in sys.argv:
        mesh.restore_admin_folder()
        file = mesh.admin_folder / "admin.toml"
        file.write_text(file.read_text().replace(":710", ":711"))
        mesh.restart("registrar")
    for replica in mesh.replicas:
        shutil.rmtree(mesh.folder / replica / "data")
        copy_folder(mesh.folder / "backup/directory", mesh.folder / replica / "data")
    mesh.start(*mesh.replicas)
    holds = within(40, lambda: all(mesh.health(replica) == 200 for replica in mesh.replicas))
    print(mesh.run("status").stdout.partition("Tiers")[0])
    sys.exit(not holds)
