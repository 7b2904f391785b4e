"""OP4. "To undo that, run `admin add-researcher NAME --replace`, and list the person again with `--login --replace`" (login.md). "A lab answers a
researcher only as its policy allows" (ACC-1).

The sheet puts bo into `industry`, which a lab blocks. bo is revoked, and is let back in by those two commands, with the same row. bo must then be in
the row's group, or the command must say that they are not.

With `control`, the same sheet gives bo a token in a file, in place of a login."""
import csv
import sys
import time

from checks.harness.manual_mesh import founded
from checks.harness.verdict import need, until
from checks.probes.kits.login_kit import LoginMesh

with founded(LoginMesh) as mesh:
    mesh.join("hill")
    mesh.deposit("hill", 1)
    curator = ("--url", f"http://{mesh.http['hill']}", "--token", mesh.curators["hill"])
    until("the block is confirmed", lambda: mesh.run("policy", "block", "--group", "industry", *curator).returncode == 0)
    mesh.account("bo", "bo@example.org")
    rows = ["bo,bo@example.org,industry,"]
    need("bo is listed", mesh.list_people(rows).returncode == 0)
    need("a login", token := mesh.log_in("bo"))
    until("the lab declines", lambda: mesh.search([1], 0, token)[1].get("missing") == {"hill": "declined"})

    mesh.admin("revoke-researcher", "bo")
    mesh.admin("add-researcher", "bo", "--replace")
    if "control" in sys.argv:
        done = mesh.say("admin", "add-researchers", "people.csv", "--tokens", "tokens.csv", "--replace")
        token = next(csv.DictReader((mesh.folder / "tokens.csv").open()))["token"]
    else:
        done, token = mesh.list_people(rows, "--replace"), mesh.log_in("bo")
    time.sleep(11)
    print(answer := token and mesh.search([1], 0, token), mesh.researchers())
    is_declined = token and answer[1].get("missing") == {"hill": "declined"}
    sys.exit(not (is_declined or token and done.returncode == 0 and "add-to-group" in done.stderr))
