# F625: adding a researcher, or adding one to a group, makes a few answers of far gateways `partial`

Found by a tester of the fix of [F581](F581-thawed-gateway-hides-a-suspension.md), which caused it. That fix stays, since F581 gave wrong answers.

## How it shows

On the `global` WAN, a deadline of 500 ms leaves three gateways no time for a read. With no fault and about one command a second, 8 to 10 of 385 answers had `stale_members` while researchers were added,
and 66 to 80 while one was added to groups. None had it before that fix, at rest, or with a deadline of 1 s. No hit is wrong or missing.

## Cause

By reading: such a batch now asks the replicas whether anything was removed or reinstated. A replica says so for any command of an administrator that it has yet to apply (`leaves_members_alone`), and joining a group seems to count as a reinstatement.

## Fix

It went when the read moved beside the search. A read that comes while the labs search now makes the members fresh. A batch whose read comes later still asks the replicas, as before.

## Tests

`checks/probes/access/new_group_member_makes_answers_partial.py` ran once with each version. With 0.2.0, 73 of 768 answers had `stale_members`, and now none of 913. No test in a crate was written for this bug alone.

## It came back, and its cause was mended

The probe later failed with 1 of 458 answers. A read that loses a packet still comes too late, and the replicas then still said no. By reading, they did so for the record of a taken name, for the lifting that joining a group writes, and for those commands while they were not applied.

We could not simply pass over them: a lab may block a group, so joining one can take labs away. But that concerns only the researcher who joined. A replica now agrees *except for* the researchers that it names, up to 64, and the gateway looks for its own among them.
Sending the name with the question would have told the directory who searches. Every removal, and every replaced token, still counts for everybody.

`a_new_researcher_or_member_of_a_group_outdates_a_census_for_nobody_else` failed without that.

Read by somebody who did not write it: leaving a group, a revoked or replaced token, a suspension and its end still count for everybody, applied or not. We found no way for a former member to gain by it.
