# F116: a healthy lab was `behind` as the directory came back

Found by the promise check.

## How it showed

This came with the fix of [F30](F30-restored-directory-obeys-revoked-keys.md), and was never in a release. In `check` (seed 4704, `lost_reply`), a lab was `behind` for 2.7 s just after
the directory's majority had returned. `checks/probes/coverage/lab_is_behind_as_the_directory_returns.py` showed it for 2.1 s, and not at 8bd944f.

## Cause

The lab had missed the directory's last retirement, and was covered through the outage by a gateway's hint. A hint counts only in its own era. Gateways took up the new era at once,
while F30's fix turned the lab away for 2 s, and the lab may then pause for one more. A lab that had missed the reply to a publication is refused by the same rule.

## Fix

Labs now enter a new era before gateways do. The 2 s hold for gateways too, which also keeps a revoked one from reading. A gateway then waits 1.5 s before it pins batches
to the new era, unless every lab has already confirmed it. Until then it goes on as in the outage. A count of the new era cannot be pinned by `as_of` in the old one.

## Tests

`a_restored_directory_obeys_no_key_before_nodes_could_give_its_revocation_back` now has a gateway's key too. It and `a_restored_leader_records_nothing_for_a_lab_before_it_has_applied_its_new_era`
used a gateway's read during the 2 s, and now use a check-in and the replicas' own status. `a_count_of_the_next_era_is_not_pinned_in_this_one` is new. Only the probe tests the 1.5 s.

## Cost

After a long outage, answers have `stale_members` for about 3.5 s more. A gateway that starts with the directory is ready 2 s later.
A lab that needs over 1.5 s longer than a gateway to reach the directory is still `behind` for the rest.

## Review

The probe still passes after the fix of F114. The new test and the two changed ones fail with their fixes switched off. Nothing more was found.
