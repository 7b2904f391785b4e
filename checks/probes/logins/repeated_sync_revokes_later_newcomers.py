"""OP14. After a restore, "repeat every `spectramesh admin` command given since the backup, as `admin log` has them" (directory.md). "A removal takes nothing
else: no other deposit, new token or reinstated lab" (REM-6). "Whoever has logged in since the directory's backup ... logs in again" (login.md).

After the backup, March's sheet is synced, which revokes di, and then April's, which adds cy. The directory is restored, and both commands are repeated
as the log has them, in their order. cy must be able to log in, and di must not.

With `control`, the sheets give tokens in a file, in place of logins."""
import csv
import json
import sys

from checks.harness.manual_mesh import founded
from checks.harness.verdict import need, within
from checks.probes.kits.login_kit import LoginMesh

with founded(LoginMesh) as mesh:
    def sync(month):
        how = ["--tokens", "tokens.csv"] if "control" in sys.argv else ["--login"]
        return mesh.say("admin", "add-researchers", f"{month}.csv", *how, "--sync", "--yes").returncode

    def gets_in(name):
        if "control" not in sys.argv:
            return bool(mesh.log_in(name))
        token = next(row["token"] for row in csv.DictReader((mesh.folder / "tokens.csv").open()) if row["name"] == name)
        return within(12, lambda: mesh.search([1], 0, token)[0] in ("complete", "partial"))

    mesh.join("hill")
    mesh.admin("revoke-researcher", "ada", "--email", "ada@example.org")
    for month, names in {"february": ["bo", "di"], "march": ["bo"], "april": ["bo", "cy"]}.items():
        (mesh.folder / f"{month}.csv").write_text("name,email\n" + "".join(f"{name},{name}@example.org\n" for name in names))
        for name in names:
            mesh.account(name, f"{name}@example.org")
    need("the first sheet", sync("february") == 0)
    mesh.back_up()
    need("cy gets in", sync("march") == 0 and sync("april") == 0 and gets_in("cy"))

    mesh.restore_directory()
    mesh.until_healthy(*mesh.replicas)
    for act in json.loads(mesh.admin("log", "add-researchers", "--json"))["acts"][-2:]:
        mesh.say("admin", *act["command"])
    print("cy gets in:", newcomer := gets_in("cy"), "and di:", leaver := gets_in("di"))
    sys.exit(not newcomer or leaver)
