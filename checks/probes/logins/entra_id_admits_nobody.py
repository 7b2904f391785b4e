""""If a consortium has an OpenID Connect provider, its researchers get their tokens by logging in there."

Entra ID has no claim `email_verified`, in the ID token or at UserInfo. Its optional claim `xms_edov` says that the domain's owner stands behind the address.
A listed person with that claim must get in. With `control` the token has `email_verified` too."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium

with consortium() as it:
    it.start_registrar()
    it.list_people("member,member@institute.example,")
    name = it.log_in(
        sub="pairwise-1",
        oid="object-1",
        tid="tenant-1",
        ver="2.0",
        email="member@institute.example",
        xms_edov=True,
        **{"email_verified": True} if CONTROL else {},
    )
sys.exit(name != "member")
