# LG1: A new token by hand lets a revoked account log in again, with no date and no groups

The tester of the operator's tools suspected it in 0.5.0.

## How it shows, and why

With `[admit]`, a listed researcher is revoked, and later gets a token by `add-researcher NAME --replace`. Their old account could then log in by the claim, although the guide asks for a new listing too.
The revocation had dropped their row and their groups, so the token had neither the row's date nor a group that a lab blocks. `grant` asked only whether the name was revoked now. A test required that login.

## The fix

A name that was ever revoked logs in only while a sheet lists it.

**Cost.** A guest whose revocation was undone must be listed, under their address as the name.

## Tests

- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
- `test_a_revoked_person_cannot_log_in_again_even_after_a_restore` in `python/tests/test_login.py`
