"""REM-8: a revoked certificate stays shut out "through restarts and restores". operating.md: invitations "that were used stay used".

A lab's files are stolen, and its certificate is revoked by its file. The administrator's folder is then restored from a backup that has
the invitation as unused. The thief runs `join` again. With CONTROL=1 the folder is not restored."""
import os
import shutil
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import judge, until, within


def a_revoked_key_stays_out():
    with founded(OperatedMesh) as mesh:
        mesh.invite("hill")
        mesh.back_up()
        until("hill joins", lambda: mesh.try_to_join("hill").returncode == 0)
        mesh.start("hill")
        mesh.deposit("hill", 10)
        mesh.stop("hill")
        copy_folder(mesh.folder / "hill", mesh.folder / "thief", ignore=shutil.ignore_patterns("node.toml"))
        mesh.admin("revoke-certificate", mesh.folder / "hill/node.pem")
        if not os.environ.get("CONTROL"):
            mesh.restore_admin_folder()
        mesh.run("status")
        within(10, lambda: False)
        if mesh.try_to_join("hill", folder="thief").returncode == 0:
            mesh.start("thief")
            if within(15, lambda: mesh.try_to_deposit("thief", 11)[0] in (200, 201)):
                is_same = (mesh.folder / "hill/node.key").read_text() == (mesh.folder / "thief/node.key").read_text()
                return f"the thief deposits as hill (with the revoked key: {is_same}), and withdrawing its deposit gets {mesh.at_lab('thief', '/v1/deposits/1', method='DELETE')}"


judge(a_revoked_key_stays_out)
