""""After a change of the provider or of its client, pass `--all`" to `admin unbind-account`.

Entra ID gives each client its own subjects, so a client that is registered anew makes everybody a stranger.
There must be a way to let them in again. With `control` the subject is the same for both clients."""
import sys

from checks.harness.verdict import need
from checks.probes.kits.provider_kit import CONTROL, consortium

ROW, ACCOUNT = "member,member@institute.example,", {"oid": "object-1", "tid": "tenant-1", "email": "member@institute.example", "email_verified": True}

with consortium() as it:
    it.start_registrar("first-client")
    it.list_people(ROW)
    need("the first login", it.log_in(sub="for-the-first", **ACCOUNT) == "member")
    it.start_registrar("second-client")
    subject = "for-the-first" if CONTROL else "for-the-second"
    if not (name := it.log_in(sub=subject, **ACCOUNT)):
        print("`unbind-account --all` exits with", it.mesh.run("admin", "unbind-account", "--all").returncode)
        name = it.log_in(sub=subject, **ACCOUNT)
sys.exit(name != "member")
