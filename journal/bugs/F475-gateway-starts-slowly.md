# F475: a gateway started slowly after many changes of groups

Found by a tester of the fix of [F420](F420-backup-undoes-a-removal-of-another-key.md), which caused it. It was never in a release.

## How it showed

With 10,000 researchers who had each been added to four groups, a restarted gateway gave its first answer after about 10 s. Before that fix it took 0.3 s.

## Cause

For each lifting on a page, the gateway went through all the revocations that it holds.

## Fix

It goes through them once for the page.

## Tests

`checks/probes/access/gateway_starts_slowly_after_many_group_changes.py` fails without the fix. Only the time differs, so the crate has no new test, and F420's still has the rule.

## Cost

None.
