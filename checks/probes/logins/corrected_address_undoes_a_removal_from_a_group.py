"""TG6. login.md, of a repeated `add-researchers --login`: "It undoes no `remove-from-group`", and
"to correct an address before the first login, add `--replace`."

bo is listed in the group `clinical`, and is taken out of it. A typo in their address is then corrected. They must stay out of the group.
With `control` the address was right, and the same command is given."""
import json
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

with consortium() as it:
    it.start_registrar()
    it.list_people(f"bo,{'bo' if CONTROL else 'boo'}@x.example,clinical")
    need("the removal", it.mesh.run("admin", "remove-from-group", "clinical", "bo").returncode == 0)
    it.list_people("bo,bo@x.example,clinical", flags=["--replace"])
    need("bo logs in", it.log_in(sub="1", email="bo@x.example", email_verified=True) == "bo")
    [groups] = [one["groups"] for one in json.loads(it.mesh.run("admin", "researchers", "--json").stdout)["researchers"] if one["name"] == "bo"]
print("bo is in", groups)
sys.exit("clinical" in groups)
