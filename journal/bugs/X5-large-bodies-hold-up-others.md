# X5: One token's bodies left others with no reply by the deadline

It was found by an independent tester of stress.

## How it showed

One token sent 32 MiB to `/v1/q-values`, three at a time. Of another researcher's 20 batches of 9 MB, 18 had no reply after 3 s.

## Cause

All researchers shared one turn for bodies over 8 MiB, and the wait for it had no end. Q-values were computed and written within that turn, which took seconds.

## Fix

There are two such turns, and a researcher can hold or await only one (`node/gateway/resource_shares.rs`). A request that gets none within half a second is refused with 503.
We wanted its own deadline there, but that is inside the body. The q-values of over 50,000 winners are computed where FASTA texts are digested, which no search waits for.

## Tests

`a_huge_body_passes_those_of_one_researcher_and_is_refused_behind_several`, and the probe `huge_bodies_hold_up_others.py`.

## Cost

Two huge bodies may be in memory in parsed form, where one was. Over 900,000 winners get 413. No body holds so many, if they name their fields as the documents show.
A request's wait behind the same researcher's other bodies still has no deadline.
