"""OP3. "Repeat every `spectramesh admin` command given since the backup ... The commands work even on a lab or a researcher that the directory has
forgotten" (directory.md). "A lab answers a researcher only as its policy allows" (ACC-1).

A lab blocks the group `industry`. A person logs in by a claim, and the administrator puts them into that group. The directory is restored from a backup
from before their first login, and the administrator repeats the `add-to-group`. The person logs in again, as login.md says. The lab must still decline
them, and must answer a researcher who is in no group.

With `control`, the backup is taken after the first login."""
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
    mesh.account("cy", "cy@example.org", has_claim=True)
    if "control" in sys.argv:
        need("a login", mesh.log_in("cy"))
    mesh.back_up()
    need("a login", token := mesh.log_in("cy"))
    mesh.admin("add-to-group", "industry", "cy@example.org")
    until("the lab declines", lambda: mesh.search([1], 0, token)[1].get("missing") == {"hill": "declined"})

    mesh.restore_directory()
    mesh.until_healthy(*mesh.replicas)
    mesh.say("admin", "add-to-group", "industry", "cy@example.org")
    token = mesh.log_in("cy")
    time.sleep(11)
    until("another researcher is answered", lambda: mesh.search([1])[2] == {1: [("hill", 1)]})
    print(answer := token and mesh.search([1], 0, token), mesh.researchers())
    sys.exit(not token or answer[1].get("missing") != {"hill": "declined"})
