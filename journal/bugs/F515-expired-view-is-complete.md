# F515: as a cut healed, `complete` answers had hits of a suspended lab and of a retired deposit

Found by a developer who traced [F491](F491-departed-lab-is-missing-as-a-cut-heals.md). The fix of [F233](F233-restart-of-a-far-directory.md) caused it.

## How it showed

The gateways, the aggregators and the labs were cut off from the directory. One lab was suspended, and another's deposit was retired. The gateways' cut healed 14 s later.
Of 814 answers without `stale_members`, 31 had hits of both. That breaks FRE-2, REM-2 and REM-9.

## Cause

For 6 s after the replicas were back, a gateway called an expired view fresh if a majority said that no lab had joined. That left out all else that only the directory knows:
departures, suspensions, the administrator's retirements, revocations and changes of groups.

## Fix

For an expired view, a gateway asks a stricter question (`Question` in `gateway/freshness.rs`). A replica agrees only if it knows of no lab and no removal or reinstatement beyond the view, and has none waiting in its log.
The labs vouch for the rest. So such an answer is `complete` only if its members and removals are those that a read would have given. A view that has only some pages of a read is not asked about.

A view under 8 s old kept the weaker question, which was [F581](F581-thawed-gateway-hides-a-suspension.md).

## Tests

`a_majority_says_whether_anything_was_removed_or_reinstated_even_after_a_restart` and `a_replica_that_has_yet_to_apply_a_removal_does_not_call_a_census_current` in `directory`,
and `an_expired_view_is_fresh_only_if_it_is_whole_and_nothing_was_removed_since` in `node`.
`checks/probes/freshness/expired_view_is_complete_as_a_cut_heals.py` now finds no such hit in 774 answers. F233's probe still passes, with 1.5 to 1.9 s.

## Cost

The wire version is 12. If anything was removed that a gateway had not read before the directory restarted, its answers stay `partial` until it can read again, as before F233's fix.
For the 2 s after a restore, a gateway whose key was revoked can learn whether anything was removed.
