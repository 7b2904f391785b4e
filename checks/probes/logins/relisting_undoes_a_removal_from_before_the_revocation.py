"""LG7, the rest of TG6. login.md: a sheet "undoes no `remove-from-group`".

bo is taken out of `clinical`, and is later revoked. They come back by the guide's two commands, with their old row. They must stay out of the group.
With `control` they are not revoked."""
import json
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

with consortium() as it:
    it.start_registrar()
    it.list_people(row := "bo,bo@x.example,clinical")
    need("the removal", it.mesh.run("admin", "remove-from-group", "clinical", "bo").returncode == 0)
    need("the revocation", CONTROL or it.mesh.run("admin", "revoke-researcher", "bo").returncode == 0)
    need("a new token", it.mesh.run("admin", "add-researcher", "bo", "--replace").returncode == 0)
    it.list_people(row, flags=["--replace"])
    [groups] = [one["groups"] for one in json.loads(it.mesh.run("admin", "researchers", "--json").stdout)["researchers"] if one["name"] == "bo"]
sys.exit("clinical" in groups)
