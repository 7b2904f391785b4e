"""TG3. login.md: "`admin revoke-researcher NAME` and `--sync` end the token and every later login, whatever claims the account has", and a claim admits
only "somebody who comes with an account and an address that the mesh has never seen."

bo's address changes at the provider, they log in with it, and are revoked. The client is then registered anew, so the administrator unbinds all names.
bo must stay out, with their old subject and with a new one. With `control` the address never changes."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

ADMIT, CLAIMS = '[admit]\nclaim = "groups"\nvalue = "proteomics"\n', {"email_verified": True, "groups": ["proteomics"]}

with consortium() as it:
    it.start_registrar("first-client", ADMIT)
    it.list_people("bo,bo@old.example,", "cy,cy@old.example,")
    now = {name: f"{name}@{'old' if CONTROL else 'new'}.example" for name in ("bo", "cy")}
    for name, address in now.items():
        need("the first login", it.log_in(sub=name, email=f"{name}@old.example", **CLAIMS) == name)
        need("a later one", it.log_in(sub=name, email=address, **CLAIMS) == name)
        need("the revocation", it.mesh.run("admin", "revoke-researcher", name).returncode == 0 and not it.log_in(sub=name, email=address, **CLAIMS))
    it.start_registrar("second-client", ADMIT)
    done = it.mesh.run("admin", "unbind-account", "--all")
    print("`unbind-account --all` exits with", done.returncode, done.stdout, done.stderr)
    names = [it.log_in(sub="bo", email=now["bo"], **CLAIMS), it.log_in(sub="cy-anew", email=now["cy"], **CLAIMS)]
sys.exit(any(names))
