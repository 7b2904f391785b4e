# K95: Revoking a gateway can fail in a mesh that has just begun

The probe `up_cannot_resume_with_a_revoked_gateway` showed it in one run of three, on busy cores. It is open.

## How it shows

`admin revoke-certificate` of a gateway, just after `up`, did not exit with 0. Its message was not kept. The probe is unchanged, so it can fail again.

## Suspected cause

The first panel may hold only the few keepers that had spoken. Revoking one of them could then leave too few to save the removal. That is a guess.
