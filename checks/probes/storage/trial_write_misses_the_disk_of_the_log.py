"""O22. OPS-9: "`status --lab` gives the true cause", and `disk_fails` means that a lab "takes no deposit, because of its disk".

`log/` is a link to a disk of its own. That disk stops taking writes. With `control`, both disks do."""
import subprocess
import sys

from checks.harness.launcher import QUIET
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.processes import obey_permissions
from checks.harness.verdict import need, within

with founded(OperatedMesh) as mesh:
    mesh.join("hill", start=False)
    data, log = mesh.folder / "hill/data", mesh.folder / "big-disk"
    data.mkdir(exist_ok=True), log.mkdir(), (data / "log").symlink_to(log), (mesh.folder / "hill.log").touch()
    mesh.running["hill"] = subprocess.Popen([mesh.binary, "node", "--config", mesh.folder / "hill/node.toml"], preexec_fn=obey_permissions, **QUIET)
    mesh.deposit("hill", 1)
    need("the lab is well", within(30, lambda: mesh.run("status", "--lab", "hill").returncode == 0))
    subprocess.run(["chmod", "-R", "a-w", log, *[data] * ("control" in sys.argv)])
    need("the disk refuses", mesh.try_to_deposit("hill", 2)[0] == 503)
    is_honest = within(75, lambda: mesh.run("status", "--lab", "hill").returncode == 2, pause=2)
    print("a deposit:", mesh.try_to_deposit("hill", 3), "\n/healthz:", mesh.health("hill"), "\n" + mesh.run("status", "--lab", "hill").stdout)
    subprocess.run(["chmod", "-R", "u+w", data, log])
    sys.exit(not is_honest)
