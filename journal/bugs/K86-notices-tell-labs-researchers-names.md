# K86: Notices told labs the names of researchers

An independent tester of the keepers suspected it from the code. It was in no release.

## How it shows

At level 16, the reply to every lab's check-in named each researcher who had just been revoked or taken out of a group, and that group. No command showed them.

## Cause

Labs were given all notices of removals, so that they could pass them up to a cut-off gateway.

## Fix

A lab gets no notice that names a researcher. Leaving only those records out would be wrong, since a gateway that got the shorter notice first would ignore the whole one.
So such a removal, and the others in its stretch of 16 revisions, no longer reach a gateway whose only path leads through a lab. The command then exits with 3.

## Tests

- `a_notice_tells_a_keeper_the_name_of_a_researcher_and_no_lab`, in `crates/directory/src/tests/keepers.rs`
