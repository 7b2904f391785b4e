""""The researcher is told the reason for each refusal."

Three replies that are within the specifications, or that Entra ID documents. The first must not cost a listed person the login, and the others must be told
for what they are. With `control` each reply has its plainest form."""
import sys

from checks.probes.kits.provider_kit import CONTROL, consortium

LISTED = {"sub": "1", "email": "member@institute.example", "email_verified": True}

with consortium() as it:
    it.start_registrar(more='[admit]\nclaim = "groups"\nvalue = "proteomics"\n')
    it.list_people("member,member@institute.example,")
    provider, holds = it.provider, {}

    provider.replies = {} if CONTROL else {"/userinfo": (401, None)}
    holds["a UserInfo that a listed person does not need"] = it.log_in(**LISTED) == "member"

    provider.replies = {"/token": (400, {"error": "access_denied" if CONTROL else "authorization_declined", "error_description": "declined"})}
    holds["a person who declines"] = not it.log_in(**LISTED) and "administrator" not in it.said
    provider.replies = {}

    groups = (
        {"groups": ["proteomics"]} if CONTROL else {"_claim_names": {"groups": "src1"}, "_claim_sources": {"src1": {"endpoint": provider.issuer + "/groups"}}}
    )
    holds["more groups than fit a token"] = (
        bool(it.log_in(sub="2", email="guest@institute.example", email_verified=True, **groups)) or "not among those" not in it.said
    )
print(holds)
sys.exit(not all(holds.values()))
