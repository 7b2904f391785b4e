"""operating.md says that revoking by name "covers every certificate issued under that name so far", within 10 s. But the name is looked up only
in the administrator's folder, which deploy/README.md says to back up. If that folder is restored from a copy made before the node got its
present certificate, the command prints "Revoked certificate ..." and exits with 0, while the stolen key stays a member and is even renewed."""
import shutil, sys, time

from checks.harness.calendar_mesh import CalendarMesh
from checks.harness.folders import copy_folder
from checks.harness.manual_mesh import founded
from checks.harness.verdict import until, within

RESTORES = "control" not in sys.argv  # With the argument `control`, this passes.
with founded(CalendarMesh) as mesh:
    mesh.lab("hill")
    copy_folder(mesh.folder / "admin", mesh.folder / "backup")
    mesh.join("hill")  # A new invitation and a new key, as after an expiry or a move.
    mesh.restart("hill")
    until("the lab is back", lambda: mesh.ask()[0])
    mesh.stop("admin")
    if RESTORES:
        shutil.rmtree(mesh.folder / "admin")
        copy_folder(mesh.folder / "backup", mesh.folder / "admin")
    mesh.start("admin")
    code, said = mesh.admin("admin", "revoke-certificate", "hill")
    print("revoke-certificate hill gives", code, said)
    if code:
        sys.exit(0)  # A refusal misleads nobody.
    time.sleep(12)
    print("12 s later:", answer := mesh.ask(), "and a deposit is saved:", is_saved := mesh.deposit("hill", "LVNELTEFAK"))
    mesh.calendar(280)
    mesh.restart("admin")
    time.sleep(2)
    before = mesh.certificate("hill")
    mesh.hourly_check("hill")
    print("on day 280 it is renewed:", is_renewed := within(4, lambda: mesh.certificate("hill") != before, pause=0.5))
sys.exit(bool(answer[0]) or is_saved or is_renewed)
