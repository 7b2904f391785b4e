"""BACKUP-5, REMOVE-8. An invitation is used, and the folder of the administrator goes back to a backup from before that. `revoke-certificate FILE`
must then say that it has been used, or shut its user out. With `control`, the folder is not restored."""
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import until

CONTROL = "control" in sys.argv[1:]
with founded(OperatedMesh) as mesh:
    mesh.invite("hill")
    mesh.back_up()
    until("the wrong recipient joins", lambda: mesh.try_to_join("hill").returncode == 0)
    mesh.start("hill")
    mesh.deposit("hill", 1)
    if not CONTROL:
        mesh.restore_admin_folder()
    done = mesh.run("admin", "revoke-certificate", "hill.invitation")
    print("revoke-certificate exits with", done.returncode, done.stdout.strip(), done.stderr.strip())
    if done.returncode:
        sys.exit(0)
    time.sleep(12)
    status = mesh.try_to_deposit("hill", 2)[0]
    print("12 s later, a deposit gets", status, "and a search", mesh.search([1]))
    sys.exit(status == 201)
