""""If a consortium has an OpenID Connect provider, its researchers get their tokens by logging in there."

AD FS names the page for the code twice, as `verification_uri` and as `verification_url`. A listed person must get in. With `control` only the first is sent."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium

with consortium() as it:
    it.start_registrar()
    it.list_people("member,member@institute.example,")
    it.provider.beside_the_code = {} if CONTROL else {"verification_url": it.provider.issuer + "/enter"}
    name = it.log_in(sub="1", email="member@institute.example", email_verified=True)
sys.exit(name != "member")
