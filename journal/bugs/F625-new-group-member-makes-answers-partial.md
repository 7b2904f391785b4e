# F625: adding a researcher, or adding one to a group, makes a few answers of far gateways `partial`

Found by a tester of the fix of [F581](F581-thawed-gateway-hides-a-suspension.md), which caused it. It is open, and no fix was tried, for lack of time. That fix stays, since F581 gave wrong answers.

## How it shows

On the `global` WAN, a deadline of 500 ms leaves three gateways no time for a read. With no fault and about one command a second, 8 to 10 of 385 answers had `stale_members` while researchers were added,
and 66 to 80 while one was added to groups. None had it before that fix, at rest, or with a deadline of 1 s. No hit is wrong or missing.

## Cause

By reading: such a batch now asks the replicas whether anything was removed or reinstated. A replica says so for any command of an administrator that it has yet to apply (`leaves_members_alone`), and joining a group seems to count as a reinstatement.

## What a fix would take

A replica could let a new researcher pass, but not a new token for an old one. A new member of a group is harder, since the view of a frozen gateway could lack one that is over 10 s old.

## Tests

`probes/new_group_member_makes_answers_partial.py` is expected to fail.
