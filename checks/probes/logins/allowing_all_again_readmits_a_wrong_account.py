"""LG5. login.md, of `unbind-account`: "After a change of the provider or of its client, pass `--all`."

A wrong account with di's address gets the name, and is unbound. The right one logs in. The client is then registered anew and keeps its subjects,
and all names are unbound. If bo is then locked out, `--allow-again` is added. The wrong account must stay out, and the others must get in.
With `control` the new client has subjects of its own."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

with consortium() as it:
    def log_in(subject, name):
        return it.log_in(sub=subject, email=f"{name}@x.example", email_verified=True)

    def unbind(*arguments):
        need("the unbinding", it.mesh.run("admin", "unbind-account", *arguments).returncode == 0)

    it.start_registrar("first-client")
    it.list_people("bo,bo@x.example,", "di,di@x.example,")
    need("the first logins", log_in("bo", "bo") and log_in("wrong", "di"))
    unbind("di")
    need("the right account", not log_in("wrong", "di") and log_in("di", "di"))

    it.start_registrar("second-client")
    unbind("--all")
    suffix = "-anew" if CONTROL else ""
    if not log_in(f"bo{suffix}", "bo"):
        unbind("--all", "--allow-again")
    sys.exit(bool(log_in("wrong", "di")) or log_in(f"di{suffix}", "di") != "di" or log_in(f"bo{suffix}", "bo") != "bo")
