""""A name belongs for good to the issuer and subject that first logged in under it."

Keycloak makes the subject from the user's name if it reads LDAP without importing its users. So whoever is given a leaver's user name has the leaver's subject.
The newcomer has a verified address that the sheet lists under another name, and must not get the leaver's name and groups. With `control` the subjects
differ."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium, need

SUBJECT = "f:7d0c1a52-0000-4000-8000-000000000001:user17"

with consortium() as it:
    it.start_registrar()
    it.list_people("leaver,leaver@institute.example,trusted", "newcomer,newcomer@institute.example,")
    need("the first login", it.log_in(sub=SUBJECT, email="leaver@institute.example", email_verified=True) == "leaver")
    newcomer = {"sub": SUBJECT + "b" * CONTROL, "email": "newcomer@institute.example", "email_verified": True}
    name = it.log_in(**newcomer)
    need("the revocation", it.mesh.run("admin", "revoke-researcher", "leaver").returncode == 0)
    print("after the leaver's revocation:")
    it.log_in(**newcomer)
sys.exit(name == "leaver" or CONTROL and name != "newcomer")
