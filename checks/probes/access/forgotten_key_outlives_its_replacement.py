"""ACCESS-4, BACKUP-5. A lab joined after the backup of the administrator's folder. It is down, and the replicas have restarted since. After a restore,
it moves to a new machine with --replace. Once that is down too, the old machine must not answer for the lab. `control` restores nothing."""
import sys

from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until, within

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    mesh.back_up()
    mesh.join("hill")
    mesh.deposit("hill", 1)
    mesh.stop("hill", *mesh.replicas)
    mesh.start(*mesh.replicas)
    mesh.until_healthy(*mesh.replicas)
    if not CONTROL:
        mesh.restore_admin_folder()
    mesh.invite("hill", replace=True)
    until("the new machine joins", lambda: mesh.try_to_join("hill", folder="new").returncode == 0)
    copy_folder(mesh.folder / "hill/data/log", mesh.folder / "new/data/log")
    mesh.start("new")
    until("the new machine is searched", lambda: mesh.search([1])[2].get(1))
    mesh.stop("new")
    mesh.start("hill")
    print("the old machine gives", hits := within(12, lambda: mesh.search([1])[2].get(1), 0.1))
    sys.exit(bool(hits))
