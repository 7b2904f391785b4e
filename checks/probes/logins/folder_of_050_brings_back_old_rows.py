"""TG5. login.md: "From level 18 on", "each row's date and the hash of its address" outlast a restore of the administrator's folder.

Under the last release, the folder is backed up. Then di's mistyped address is corrected, and bo's date is brought forward. The mesh is upgraded, its level is
raised, and the sheet is repeated. After a restore of the folder, the stranger must not get di's name, and bo's token must end with the row.
With `control` the two changes are made after the upgrade."""
import datetime
import json
import os
import sys

from checks.harness.client import call
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.probes.kits.provider_kit import CONTROL, Consortium, need, until

LAST_DAY = datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(2)
FIRST, SECOND = "bo,bo@x.example,\ndi,dii@x.example,", f"bo,bo@x.example,{LAST_DAY}\ndi,di@x.example,"

with founded(OperatedMesh, binary=os.environ["SPECTRAMESH_LAST"]) as mesh:
    it = Consortium(mesh, mesh.folder)

    def add(rows, *flags):
        (mesh.folder / "people.csv").write_text(f"name,email,expires\n{rows}\n")
        print(mesh.admin("add-researchers", "people.csv", "--login", *flags))

    (mesh.admin_folder / "login.toml").write_text(
        f'listen = "{it.address}"\ngateways = ["http://{mesh.at(7400)}"]\n[provider]\nissuer = "{it.provider.issuer}"\nclient_id = "mesh"\n')
    add(FIRST)
    mesh.back_up()
    if not CONTROL:
        add(SECOND, "--replace")
    mesh.upgrade_stopped()
    mesh.until_healthy(*mesh.http)
    until("level 18", lambda: mesh.run("admin", "raise-level").returncode == 0)
    add(SECOND, "--replace")

    mesh.restore_admin_folder()
    until("the login service listens", lambda: call(f"http://{it.address}/")[0] == 404)
    stranger = it.log_in(sub="stranger", email="dii@x.example", email_verified=True)
    need("bo logs in", it.log_in(sub="bo", email="bo@x.example", email_verified=True) == "bo")
    [end] = [one["expires"] for one in json.loads(mesh.admin("researchers", "--json"))["researchers"] if one["name"] == "bo"]
    print(f"the stranger gets in as {stranger}. bo is listed until {LAST_DAY}, and has a token until {end}")
    sys.exit(bool(stranger) or end[:10] > str(LAST_DAY + datetime.timedelta(1)))
