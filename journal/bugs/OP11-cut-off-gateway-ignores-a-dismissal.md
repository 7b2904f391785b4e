# OP11: A cut-off gateway gets the notice of a revoked researcher, and does not obey it

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** removals.md: "A keeper obeys and saves these records as if the directory had brought them", and rule 4. operating.md: "A gateway that is cut off from the directory hears of a revocation through other nodes." REM-8.
- **It takes** a restore of the directory and the administrator's folder, while one gateway lacks the directory but has its aggregators. The researcher's token is newer than the backups.
- **What happens.** `revoke-researcher` exits with 3, as for any such gateway, but the token goes on working there until the cut ends. If the folder knows the token's hash, it is refused within 10 s.
- **Cause.** `DirectoryCache::enforce` (`crates/node/src/gateway/directory_cache.rs`) has no arm for `Exclusion::Dismissal`. Only `learn`, which needs the directory, looks at it.

## Fix

`enforce` drops the token of a dismissed name.

## Cost

Nothing.

## Tests

`a_dismissal_ends_a_token_that_only_the_gateway_knows`, and the probe `cut_off_gateway_ignores_a_dismissal`.
