# W540: A claim gave a second name to somebody whom a sheet had named

With `[admit]`, `ada` of a sheet with `--tokens` logged in as `ada@hill.example`, also after `--sync` had revoked her. If she logged in first, revoking `ada` left that token working.
A listed person who was revoked before their first login got in too, once the directory had begun again on empty disks. No release had this.

## Cause

Only the list for `--login` kept addresses, and a revocation took the row out of it.

## Fix

The folder keeps every address that a sheet has given a name, and a claim admits no newcomer with such an address. A revocation also takes those addresses as names, so that it outlasts a restore of the folder.

The rest is inherent. Nothing links a name that was given without an address to an account at the provider.

## Tests

`test_a_claim_gives_no_second_name_to_somebody_whom_a_sheet_has_named`.
