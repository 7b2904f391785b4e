"""OP5. "After a restore of the folder, repeat `add-researchers --login`." "No token lasts beyond a row's date." "A name belongs for good to the issuer and
subject that first logged in under it" (login.md).

After the backup of the administrator's folder, the sheet gains bo and ed, and di's mistyped address is corrected with `--replace`. ed's row has a date,
and ed also has the admitting claim. The folder is restored, and the administrator repeats login.md's command, `add-researchers people.csv --login
--sync`. Unless that fails, bo and di must be able to log in, ed's token must end with the row's date, and the owner of the mistyped address must not get
di's name. If it fails, the same must hold after `--replace`.

With `control`, the folder is not restored."""
import datetime
import sys

from checks.harness.manual_mesh import founded
from checks.harness.verdict import need
from checks.probes.kits.login_kit import LoginMesh

with founded(LoginMesh) as mesh:
    for name in ("bo", "di", "dii", "ed"):
        mesh.account(name, f"{name}@example.org", has_claim=name == "ed")
    mesh.admin("revoke-researcher", "ada", "--email", "ada@example.org")
    need("di is listed", mesh.list_people(["di,dii@example.org,,"]).returncode == 0)
    mesh.back_up()
    last_day = datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(2)
    rows = ["di,di@example.org,,", "bo,bo@example.org,,", f"ed,ed@example.org,,{last_day}"]
    need("the sheet is taken", mesh.list_people(rows, "--replace").returncode == 0)
    need("logins", mesh.log_in("bo") and mesh.log_in("ed"))

    if "control" not in sys.argv:
        mesh.restore_admin_folder()
    if mesh.list_people(rows, "--sync", "--yes").returncode:
        mesh.list_people(rows, "--sync", "--yes", "--replace")
    faults = {"the owner of the mistyped address has got di's name": mesh.log_in("dii"), "di cannot log in": not mesh.log_in("di"),
              "bo cannot log in": not mesh.log_in("bo"), "ed cannot log in": not mesh.log_in("ed"),
              "ed's token outlasts the row's date": mesh.researchers()["ed"]["expires"] > f"{last_day + datetime.timedelta(1)}T00:00:00Z"}
    print(found := [fault for fault, shows in faults.items() if shows])
    sys.exit(bool(found))
