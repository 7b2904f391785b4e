# F117: a mere restart of the directory made clients search everything again

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

This came with the fix of [F25](F25-follow-missed-an-unseen-restore.md), and was never in a release. After any restart of most replicas, `--after`, Python's `after`, `follow` and a resumed `identify`
searched all deposits. So `--after` gave hits from deposits that it was told to leave out, and all of them spent budgets again.

## Cause

Clients took every new era for a restore. An era says only that there may have been one.

## Fix

When an era ends, the directory notes how many deposits each lab has published (`directory/era_ends.rs`). Records never change within one history, so counts up to those still mean the same.
After a restore, the era ends with fewer than the client saw, or is not known at all. Each gateway reads these notes once in an era, and `POST /v1/renumbered` names the labs whose counts are in doubt.

`--after` searches all deposits of those labs only, and `--as-of` warns only of them. `follow` and `identify` search a batch again only if there is such a lab.
A run that spans several eras has all their names as its `era`, so a later search can go on from it.

## Tests

`a_restart_that_loses_nothing_has_nothing_searched_again` in `federation/follow.rs`, `an_era_ends_with_the_counts_that_its_history_has_kept`, `a_count_stands_if_every_earlier_era_ended_with_as_many`,
`a_resumed_run_keeps_the_batches_of_another_era_whose_numbers_hold` and `test_the_counts_of_another_era_hold_if_a_gateway_says_so`. F25's tests are unchanged.

## Cost

The directory's files have format 8, and gateways have one more endpoint. The directory keeps a count for each lab and each of the last 32 eras. An older era is in doubt, and so is a search that 8bd944f saved.
A lab whose records a restore did lose is searched again even if it has put them all back.

## Review

No way was found to make a client trust a number that has changed. On a real mesh, searches were saved in three eras: before a restart, after it, and after a restore that gave a number to another file.
Then a later backup of the first history was restored. At each step `--after` and `follow` missed nothing, and `--after` and `--as-of` warned just when the saved era was lost.
An interrupted `identify` kept its batches after a restart, and searched them again after such a restore. The warning that `identify --after` prints on so small a mesh is about `--fdr`.
Data folders of 8bd944f and of format 7 opened with their deposits and withdrawals. A gateway that lags, a lab that joined after the backup and an era beyond the last 32 were checked by reading: each gives doubt.

`POST /v1/renumbered` needs a researcher's token, and has a search's limit on its body. One of 31 MB raised a gateway's peak memory by 330 MB, and a search with the same names by 210 MB. Such bodies are parsed one at a time.
The four tests in Rust fail with the fix switched off.
