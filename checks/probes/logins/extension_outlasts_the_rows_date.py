"""DF2. "No token of a login lasts beyond a row's date, or `--expires`, even by `extend-tokens`."

A person is listed for 20 days, and logs in. Their token is extended by a year, and must end with those days. With `control` they are listed with no end."""
import datetime
import json
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

with consortium() as it:
    it.start_registrar()
    it.list_people("member,member@institute.example,", flags=[] if CONTROL else ["--expires", 20])
    need("a login", it.log_in(sub="1", email="member@institute.example", email_verified=True))
    need("an extension", it.mesh.run("admin", "extend-tokens", "member", "--expires", 365).returncode == 0)
    [end] = [one["expires"] for one in json.loads(it.mesh.run("admin", "researchers", "--json").stdout)["researchers"] if one["name"] == "member"]
print("days left:", days := round((datetime.datetime.fromisoformat(end) - datetime.datetime.now(datetime.UTC)) / datetime.timedelta(1)))
sys.exit(days != (365 if CONTROL else 20))
