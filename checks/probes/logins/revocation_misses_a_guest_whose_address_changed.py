"""TG4. login.md: a revocation "also exits with 3 if the person's address can log in under another name, which it shows."

A claim admits a guest, whose address then changes. They log in with the new one. A sheet lists that address as cy, and cy is later revoked.
The person must be shut out, or one of the two commands must fail. With `control` the address never changes."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

ADDRESS = "cy@old.example" if CONTROL else "cy@new.example"
ACCOUNT = {"sub": "1", "email_verified": True, "groups": ["proteomics"]}

with consortium() as it:
    def admin(*arguments):
        done = it.mesh.run("admin", *arguments)
        print(arguments[0], "exits with", done.returncode, done.stdout.strip(), done.stderr.strip())
        return done.returncode

    it.start_registrar(more='[admit]\nclaim = "groups"\nvalue = "proteomics"\n')
    need("two logins", it.log_in(email="cy@old.example", **ACCOUNT) == it.log_in(email=ADDRESS, **ACCOUNT) == "cy@old.example")
    (sheet := it.scratch / "people.csv").write_text(f"name,email\ncy,{ADDRESS}\n")
    if admin("add-researchers", sheet, "--login") or admin("revoke-researcher", "cy", "--email", ADDRESS):
        sys.exit(0)
    sys.exit(bool(it.log_in(email=ADDRESS, **ACCOUNT)))
