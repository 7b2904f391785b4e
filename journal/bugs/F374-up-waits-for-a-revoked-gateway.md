# F374: `up` never resumed once one of its gateways was revoked

Found by a tester of the operator's tools. It is a sibling of [E14](E14-up-does-not-resume.md).

## How it showed

`up` waited 120 s for that gateway and gave up, although another was ready (`checks/probes/operating/up_cannot_resume_with_a_revoked_gateway.py`).

## Cause

It left out labs that were revoked, but no single node.

## Fix

It waits for no node whose certificate the directory has revoked.

## Tests

`up_resumes_without_a_revoked_gateway` failed before the fix.

## Cost

None.
