""""After a change of issuer, or for a person with a new account, give a token by hand ..., or list a new name."

Neither changes here. But Entra ID gives each client its own subjects, so a client that is registered anew makes everybody a stranger.
There must be a way to let them in again. With `control` the subject is the same for both clients."""
import sys

from checks.harness.verdict import need
from checks.probes.kits.provider_kit import CONTROL, consortium

SETTINGS = ""  # A setting that cures this belongs here.
ROW, ACCOUNT = "member,member@institute.example,", {"oid": "object-1", "tid": "tenant-1", "email": "member@institute.example", "email_verified": True}

with consortium() as it:
    it.start_registrar("first-client", SETTINGS)
    it.list_people(ROW)
    need("the first login", it.log_in(sub="for-the-first", **ACCOUNT) == "member")
    it.start_registrar("second-client", SETTINGS)
    subject = "for-the-first" if CONTROL else "for-the-second"
    if not (name := it.log_in(sub=subject, **ACCOUNT)):
        print("after `add-researchers --login --replace`:")
        it.list_people(ROW, flags=["--replace"])
        name = it.log_in(sub=subject, **ACCOUNT)
sys.exit(name != "member")
