"""LG6, the rest of OP14. "A removal takes nothing else: no other deposit, new token or reinstated lab" (REM-6).

After the backup, March's sheet is synced, and then April's, which adds cy. The directory is restored, and both commands are repeated as they were
typed, as a script would. cy must be able to log in. With `control` they are repeated as `admin log` has them."""
import json
import sys

from checks.harness.manual_mesh import founded
from checks.harness.verdict import need
from checks.probes.kits.login_kit import LoginMesh

TYPED = [["add-researchers", f"{month}.csv", "--login", "--sync", "--yes"] for month in ("march", "april")]

with founded(LoginMesh) as mesh:
    mesh.admin("revoke-researcher", "ada", "--email", "ada@example.org")
    mesh.account("cy", "cy@example.org")
    (mesh.folder / "march.csv").write_text(march := "name,email\nbo,bo@example.org\n")
    (mesh.folder / "april.csv").write_text(f"{march}cy,cy@example.org\n")
    mesh.back_up()
    need("cy gets in", all(mesh.say("admin", *command).returncode == 0 for command in TYPED) and mesh.log_in("cy"))

    mesh.restore_directory()
    mesh.until_healthy(*mesh.replicas)
    logged = [act["command"] for act in json.loads(mesh.admin("log", "add-researchers", "--json"))["acts"][-2:]]
    for command in logged if "control" in sys.argv else TYPED:
        mesh.say("admin", *command)
    sys.exit(not mesh.log_in("cy"))
