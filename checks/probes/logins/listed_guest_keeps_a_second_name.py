"""OP10. "`admin revoke-researcher NAME` and `--sync` end the token and every later login, whatever claims the account has. The mesh knows people by their
accounts and by the addresses in your sheets." "No token lasts beyond a row's date" (login.md). ACC-1.

cy has logged in as a guest, by a claim. The sheet then gains a row for them, with their address, a short name, a group that a lab blocks, and a date.
Unless the sheet is refused and names the guest, the row must hold for that person's next login. After the row has gone in a `--sync`, they must be shut out.

With `control`, cy first logs in after the row was added."""
import datetime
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
    mesh.account("di", "di@example.org", has_claim=True)
    need("guests log in", mesh.log_in("di") and ("control" in sys.argv or mesh.log_in("cy")))

    last_day = datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(2)
    rows, sync = ["ada,ada@example.org,,", f"cy,cy@example.org,industry,{last_day}"], ("--sync", "--keep-group", "guests", "--yes")
    if (listed := mesh.list_people(rows, *sync)).returncode:
        sys.exit("cy@example.org" not in listed.stderr)
    need("a login", token := mesh.log_in("cy"))
    time.sleep(3)
    faults = {"the lab that blocks the row's group gives hits": mesh.search([1], 0, token)[2].get(1),
              "a token outlasts the row's date": any(one["expires"] > f"{last_day + datetime.timedelta(1)}T00:00:00Z"
                                                     for name, one in mesh.researchers().items() if name.startswith("cy"))}

    need("the row is revoked", mesh.list_people(rows[:1], *sync).returncode == 0)
    time.sleep(11)
    faults |= {"the token works after the revocation": mesh.search([1], 0, token)[0] != 401, "they log in again": mesh.log_in("cy"),
               "another guest is shut out": not mesh.log_in("di")}
    print(found := [fault for fault, shows in faults.items() if shows])
    sys.exit(bool(found))
