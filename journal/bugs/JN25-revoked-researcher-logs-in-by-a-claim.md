# JN25: A revoked researcher logs in again by a claim

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use, with `[admit]`.** A revoked researcher gets in again under a new name, if they were added by `admin add-researcher`, by a sheet without `email`, or before 0.5.0. After a restore, `--sync` misses those whom a claim has admitted since.

## Cause

The folder has no address for them (`crates/admin/src/login/granting.rs`).

## Proposed fix

`revoke-researcher` exits with 3 if claims admit people and it knows no address.

## As the tester of suspected losses staged it

- **Promise.** LOGIN-5: `revoke-researcher` ends "every later login, whatever claims the account has".
- **It takes** `[admit]`, and a researcher who came by `admin add-researcher`.
- **What happens.** The revocation exits with 0 and no warning. The same account then logs in under its address as a name, and searches.
- **Cause.** The folder has no address for that name (`crates/admin/src/login/granting.rs`).
- **Fix.** Exit with 3 if claims admit people and no address is known, and take `--email`.
- **Probe.** `revoked_researcher_logs_in_by_a_claim.py`, which needs `cryptography`. The half about `--sync` after a restore was not tried.

## Tests

[`revoked_researcher_logs_in_by_a_claim`](../../checks/probes/logins/revoked_researcher_logs_in_by_a_claim.py) is expected to fail.
