"""TG7. login.md: `unbind-account` "ends the name's token", and from level 18 on unbindings "outlast a restore of the directory".

A stranger gets di's name by a mistyped address. The directory is restored from a backup that is older than that login, and the name is unbound.
Then it is restored from the newer backup. The stranger's token must not work. With `control` the name is revoked in place of being unbound."""
import json
import sys
import time

from checks.harness.client import call
from checks.harness.manual_mesh import founded
from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within
from checks.probes.kits.provider_kit import CONTROL, Consortium, need, until

with founded(OperatedMesh) as mesh:
    def restore(backup):
        mesh.restore_directory(backup)
        mesh.until_healthy(*mesh.replicas)
        until("searches go on", lambda: searches(mesh.token))

    def searches(token):
        return mesh.search([1], 0, token)[0] in ("complete", "partial")

    it = Consortium(mesh, mesh.folder)
    (mesh.admin_folder / "login.toml").write_text(
        f'listen = "{it.address}"\ngateways = ["http://{mesh.at(7400)}"]\n[provider]\nissuer = "{it.provider.issuer}"\nclient_id = "mesh"\n')
    mesh.restart("registrar")
    until("the login service listens", lambda: call(f"http://{it.address}/")[0] == 404)
    it.list_people("di,dii@x.example,")
    time.sleep(1)
    mesh.back_up("older")
    need("the stranger logs in", it.log_in(sub="stranger", email="dii@x.example", email_verified=True) == "di")
    [saved] = mesh.folder.glob("*/spectramesh/login.json")
    token = json.loads(saved.read_text())["token"]
    until("the token works", lambda: searches(token))
    mesh.back_up("newer")

    restore("older")
    it.list_people("di,di@x.example,", flags=["--replace"])
    print(mesh.admin("revoke-researcher" if CONTROL else "unbind-account", "di"))
    need("the token has ended", not searches(token))
    restore("newer")
    time.sleep(10)
    print("the stranger searches:", is_back := within(3, lambda: searches(token)))
    sys.exit(is_back)
