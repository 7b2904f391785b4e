# JN25: A revoked researcher logs in again by a claim

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use, with `[admit]`.** A revoked researcher gets in again under a new name, if they were added by `admin add-researcher`, by a sheet without `email`, or before 0.5.0. After a restore, `--sync` misses those whom a claim has admitted since.

## Cause

The folder has no address for them (`crates/admin/src/login/granting.rs`).

## As the tester of suspected losses staged it

- **Promise.** LOGIN-5: `revoke-researcher` ends "every later login, whatever claims the account has".
- **It takes** `[admit]`, and a researcher who came by `admin add-researcher`.
- **What happens.** The revocation exits with 0 and no warning. The same account then logs in under its address as a name, and searches.
- **Cause.** The folder has no address for that name (`crates/admin/src/login/granting.rs`).

## The fix

`add-researcher` and `revoke-researcher` take `--email`. With `[admit]`, a revocation exits with 3 if the mesh knows neither an address nor an account, since nothing then tells that person from a stranger. From level 18 on, the addresses outlast a restore of the folder. `--sync` also sees the guests whom a restored directory has forgotten.

**Cost.** With `[admit]`, revoking a pipeline that has no address exits with 3 too.

## Tests

- [`revoked_researcher_logs_in_by_a_claim`](../../checks/probes/logins/revoked_researcher_logs_in_by_a_claim.py)
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
- `a_revocation_names_whom_it_may_have_missed` in `crates/admin/src/login/model_tests/scenes.rs`
