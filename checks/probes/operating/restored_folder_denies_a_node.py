"""BACKUP-5, OPS-4. hill-2 joined after the backup of the folder, and is down, as with an expired certificate. The replicas have restarted since.
After a restore, `invite --node hill-2 --replace` must work as the guide says, and not advise replacing the healthy node. `control` restores nothing."""
import sys

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    one, two = mesh.new_address(), mesh.new_address()
    mesh.join("hill", "hill", "--peer-listen", one, "--peer", two)
    mesh.back_up()
    mesh.join("hill", "hill-2", "--peer-listen", two, "--peer", one)
    mesh.deposit("hill", 1)
    mesh.stop("hill-2")
    for replica in mesh.replicas:
        mesh.restart(replica)
        mesh.until_healthy(*mesh.replicas)
    if not CONTROL:
        mesh.restore_admin_folder()
    print("revoking it first:", mesh.run("admin", "revoke-certificate", "hill-2").stderr.strip())
    done = mesh.run("admin", "invite", "hill", "--node", "hill-2", "--replace")
    print("invite exits with", done.returncode, done.stderr.strip())
    sys.exit(bool(done.returncode))
