# W601: While the directory is slow, withdrawals can starve an upload

Found by parts 2 and 6 of the promise check at 14b2d6fc (seeds 558552 and 739352). Nothing was wrong or lost.

## How it shows

Plain deposits at healthy labs got 503 after 8 to 12 s, with "the lab's deposits have changed since the upload was judged". Each lab was taking about two withdrawals a second.
Both meshes had their one spell at the same moment, in which the median deposit went from 0.06 s to between 1.5 and 3 s. No sleeper woke late. Two builds were writing to the same disk, so we infer that syncs were slow.
Replacements get the same refusal on the `global` network ([F1001](F1001-slow-deposits-and-behind-on-far-links.md)).

## Cause

A record commits only if the lab has retired nothing since the upload was judged (`requests/record_terms.rs`). Otherwise the node reads the directory and judges again, for up to 8 s (`requests/upload.rs`).
Withdrawals do not give way meanwhile. So once a try takes longer than the gap between two of them, nearly every try fails.

## Fix

From level 18, an upload that has lost once is compared with every live deposit, even if it is a plain one. Its commit then names the deposits that it may repeat, and only the removal of one of those, or of a later one, outdates it (`Proviso` in `directory/state/commits.rs`). [The decision](../named-and-seen.md#withdrawals-that-starve-an-upload) has the other options.
A lab that a generator has filled is left out for plain uploads, which is [CH4](CH4-withdrawals-starve-a-plain-upload-at-a-prefilled-lab.md).

## Cost

A new command of the directory, and one comparison with the live deposits for a plain upload that has lost.

## Tests

- `an_upload_that_has_lost_once_minds_only_the_withdrawal_of_its_own_scans` in `crates/lab/tests/simulation/late_changes.rs`
- `a_proviso_needs_its_links_open_and_minds_only_the_deposits_that_it_may_repeat` in `crates/directory/src/state/commits.rs`
