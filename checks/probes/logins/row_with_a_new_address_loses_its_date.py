"""OP12. "No token lasts beyond a row's date, or `--expires`. Repeating the command takes the rows' new dates, for later logins." "Its owner keeps [a name]
when their address changes" (login.md). RES-1.

bo is listed, and has logged in. bo's address changes, at the provider and in the sheet, and the row gets a date two days from now. The administrator
repeats login.md's command. Unless that fails, bo must still log in, with a token that ends with that date.

With `control`, the address stays."""
import datetime
import sys

from checks.harness.manual_mesh import founded
from checks.harness.verdict import need
from checks.probes.kits.login_kit import LoginMesh

with founded(LoginMesh) as mesh:
    mesh.admin("revoke-researcher", "ada", "--email", "ada@example.org")
    mesh.account("bo", "bo@hill.example")
    need("bo logs in", mesh.list_people(["bo,bo@hill.example,,"], "--sync").returncode == 0 and mesh.log_in("bo"))
    mesh.account("bo", address := "bo@hill.example" if "control" in sys.argv else "bo@dale.example")
    last_day = datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(2)
    if mesh.list_people(rows := [f"bo,{address},,{last_day}"], "--sync").returncode:
        mesh.list_people(rows, "--sync", "--replace")
    sys.exit(not mesh.log_in("bo") or mesh.researchers()["bo"]["expires"] > f"{last_day + datetime.timedelta(1)}T00:00:00Z")
