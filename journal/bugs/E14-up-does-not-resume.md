# E14: `up` never resumed after a year, or once its first researcher was revoked

Found by the testers of 8bd944f.

## How it showed

`checks/probes/operating/up_mesh_dies_after_a_year.py` and `checks/probes/operating/up_cannot_resume_after_revocation.py` show it.

## Cause

The nodes of `up` have no registrar, and `up` kept any certificate that it found. It tested readiness with the first researcher's token, and took a 401 for a mesh that was not ready.

## Fix

`up` renews a certificate that has under 90 days left or is not valid. The key and the serial number stay, and so does a revocation.
A resumed mesh is tested with the first token that works, and by its nodes' health alone if none does.

## Tests

`up_renews_certificates_that_have_expired` and `up_resumes_whichever_researchers_were_revoked`, in `cli/tests/federation/launcher.rs`.

## Cost

`up` reads every certificate when it resumes. It renews only then, so a mesh that runs for months must be restarted when `status` names its certificates.
