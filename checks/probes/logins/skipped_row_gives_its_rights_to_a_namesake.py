"""TG1. commands.md, of `add-researchers --skip-existing`: "Pass over the names that somebody has or had."

A visitor is listed as wang, logs in, and their row's date then passes. Another institute's sheet has another wang, with another address, no date and
the group `clinical`. It is added with `--skip-existing`. The visitor must stay shut out, and out of that group. With `control` the newcomer is wang2."""
import json
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

VISITOR = {"sub": "1", "email": "wang@hill.example", "email_verified": True}

with consortium() as it:
    def add(row, *flags):
        (sheet := it.scratch / "people.csv").write_text(f"name,email,groups,expires\n{row}\n")
        done = it.mesh.run("admin", "add-researchers", sheet, "--login", *flags)
        print(row, *flags, "exits with", done.returncode, done.stdout.strip(), done.stderr.strip())
        return done.returncode

    it.start_registrar()
    need("the visitor logs in", add("wang,wang@hill.example,visitors,2099-01-01") == 0 and it.log_in(**VISITOR) == "wang")
    need("their time ends", add("wang,wang@hill.example,visitors,2020-01-01") == 0 and not it.log_in(**VISITOR))
    add(f"{'wang2' if CONTROL else 'wang'},l.wang@dale.example,clinical,", "--skip-existing")
    gets_in = it.log_in(**VISITOR)
    [groups] = [one["groups"] for one in json.loads(it.mesh.run("admin", "researchers", "--json").stdout)["researchers"] if one["name"] == "wang"]
print("the visitor gets in as", gets_in, "and is in", groups)
sys.exit(bool(gets_in) or "clinical" in groups)
