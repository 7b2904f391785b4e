"""removals.md: "If no record is left, repeating the command works, even if the thing that it removes has been forgotten too."

A lab joins after the backup, and is down when the directory and the administrator's folder are restored. The administrator revokes it, with the flag that
the command asks for, and it starts again. With CONTROL=1 the folder is not restored."""
import os, time
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge


def the_lab_is_revoked():
    with founded(OperatedMesh) as mesh:
        mesh.back_up()
        mesh.join("hill")
        mesh.deposit("hill", 1)
        mesh.stop("hill")
        mesh.restore_directory()
        if not os.environ.get("CONTROL"):
            mesh.restore_admin_folder()
        time.sleep(3)
        done = mesh.run("admin", "revoke-lab", "hill")
        if "--forgotten" in done.stderr:
            done = mesh.run("admin", "revoke-lab", "hill", "--forgotten")
        mesh.start("hill")
        time.sleep(11)
        if (answer := mesh.search([1]))[2].get(1):
            return f"`revoke-lab` says {done.stderr.strip()!r}, and the answer is {answer}"


judge(the_lab_is_revoked)
