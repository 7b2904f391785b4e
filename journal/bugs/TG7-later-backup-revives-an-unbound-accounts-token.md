# TG7: A second restore revives the token of an unbound account

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md: `unbind-account` "ends the name's token", and unbindings "outlast a restore of the directory".
- **It takes** two restores: one from before the wrong login, then the unbinding, and then one from after that login. With one restore, or with a revocation in place of the unbinding, the token stays dead.
- **What happens.** The stranger searches as `di` again. By the code, that lasts until the token expires, the right account logs in, or the unbinding is repeated, as the steps of a restore ask.
- **0.5.0** has no unbinding.
- **Cause.** `unbind_accounts` (`crates/admin/src/unbinding.rs`) ends only a token that the directory has now. A revocation also ends those that the folder has noted. `outlasts_its_date` has the same gap, which was not staged.

## The fix

An unbinding records as replaced every token of the name that the folder has noted and the directory has forgotten. So does a sheet for each row with a date. What that leaves is LG8.

**Cost.** Two records for each forgotten token.

## Tests

- [`later_backup_revives_an_unbound_accounts_token`](../../checks/probes/logins/later_backup_revives_an_unbound_accounts_token.py)
- `an_unbinding_or_an_earlier_date_ends_a_token_that_the_directory_has_forgotten` in `crates/admin/src/login/model_tests/mix_ups.rs`
