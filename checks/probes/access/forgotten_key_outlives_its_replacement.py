"""ACCESS-4, BACKUP-5. A lab joined after the backup of the administrator's folder. It is down, and the replicas have restarted since. After a restore,
it moves to a new machine with --replace. The old machine must not answer a researcher who is blocked there. `control` restores nothing."""
import shutil
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until
from checks.probes.kits.second_machine import leaks_after_a_block_at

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
    shutil.copytree(mesh.folder / "hill/data/log", mesh.folder / "new/data/log")
    mesh.start("new")
    sys.exit(leaks_after_a_block_at(mesh, "new", "hill"))
