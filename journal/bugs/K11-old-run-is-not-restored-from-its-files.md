# K11: A run of 0.2.0 no longer restored its number from its files

It was found by reading, as what [the corrected readers](../corrected-readers.md) and [F607](F607-deposits-of-earlier-builds-are-not-restored.md) left. [J16](J4-readers-of-two-releases-disagree.md) had the same cause.

## How it showed

A lab lost a deposit that an earlier command had converted, and today's command did not bring it back. The old command did, but few messages said so.

| The lost deposit | What today's command said |
|---|---|
| A run of 0.2.0 | That it may be that deposit, and offered only a new number |
| A run of 0.3.0 or a library of 0.4.0 that is now refused | What is wrong with the file, and nothing of the loss |
| A replacement of 0.4.0 that is now read otherwise | To try the old command, or to take a new number |

## Cause

The command tried the earlier readers only if today's had succeeded and the lab had then named the very digest of its sources. A replacement has another digest, and 0.2.0 recorded only that of its own conversion.

## Fix

After any refusal, the command asks the lab what it has lost (`cli/depositor/restoring.rs`). If these files may be such a deposit, it converts them by each earlier release's rules, and sends a result that fits under that deposit's digest.
The lab takes it only with the very entries, so a wrong guess costs nothing. That let two small rules stand for the old converters: 0.3.0's test for a repeated header, and 0.2.0's measured precursors with no check of ions.

We found one more fault on the way. For a deposit without a digest of its entries, the lab compared only the count. Any upload that named that deposit in `sources` could so change its content. It must now have the recorded bytes too.

Of the 20 deposits of 0.2.0 in `rewritten_deposit_is_not_restored.py`, 18 were restored before, and now all are, with a real run among them.

## What is left

A table that 0.3.0 or 0.2.0 read by a rule that we have not kept needs that release's command to get its number back, or `--replace` to get a new one. The refusal names both, and no data is lost.
This is a choice and no inherent limit: we could carry both old converters along, and the released programs are just those.

## Tests

`old_run_is_not_restored_from_its_files.py` and the probes of J16. In `custody`, `refused_files_of_a_lost_deposit_that_no_kept_rules_give_name_the_steps` and `other_bytes_do_not_restore_a_deposit_that_has_no_digest_of_its_entries`.
