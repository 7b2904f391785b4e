"""TG2. login.md: "One person has one name. The mesh knows people by their accounts, and by the addresses in your sheets and in `add-researcher --email`."

Two people have tokens from a sheet with their addresses, and hal is revoked. A sheet for logins then has the same addresses under other names.
hal must not get in. gil is then revoked under the name that they log in with, and must have no working token, unless a command has exited with 3.
With `control` the second sheet has the same names."""
import csv
import json
import sys

from checks.harness.client import call
from checks.harness.spectra import peptide_number, spectrum_of
from checks.probes.kits.provider_kit import CONTROL, consortium, need, until

with consortium() as it:
    def admin(*arguments):
        done = it.mesh.run("admin", *arguments)
        print(arguments[0], "exits with", done.returncode, done.stdout.strip(), done.stderr.strip())
        return done.returncode

    def searches(token):
        body = json.dumps({"spectra": [spectrum_of(peptide_number(1))]}).encode()
        return call(f"{it.mesh.layout['gateways'][0]}/v1/search", token, body)[0] == 200

    it.start_registrar()
    (sheet := it.scratch / "people.csv").write_text("name,email\ngil,gil@x.example\nhal,hal@x.example\n")
    need("tokens", admin("add-researchers", sheet, "--tokens", tokens := it.scratch / "tokens.csv") == 0)
    [token] = [row["token"] for row in csv.DictReader(tokens.read_text().splitlines()) if row["name"] == "gil"]
    until("gil searches", lambda: searches(token))
    need("hal is revoked", admin("revoke-researcher", "hal") == 0)

    if not CONTROL:
        sheet.write_text("name,email\ng.ito,gil@x.example\nh.ruiz,hal@x.example\n")
    is_silent = admin("add-researchers", sheet, "--login", "--skip-existing") == 0
    hal, gil = (it.log_in(sub=name, email=f"{name}@x.example", email_verified=True) for name in ("hal", "gil"))
    is_silent &= admin("revoke-researcher", gil or "gil") == 0
    print("hal gets in as", hal, "and gil still searches:", keeps := searches(token))
sys.exit(bool(hal) or keeps and is_silent)
