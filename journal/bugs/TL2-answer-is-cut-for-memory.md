# TL2: An answer gets 200 and is then cut, when the gateway's memory is full

The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** `promises.md`: "No answer is cut short." `limits.md`: "An answer that has been begun is always finished". The changelog: "No answer is cut any more".
- **It takes** no fault, but 384 MiB of answers that their clients have not taken yet. That is about 125 full batches with `k` = 100, from four or more researchers on slow lines.
- **What happens.** Five researchers sent 36 such batches each, with a deadline of 60 s, and read them within 4 s. In both runs, 23 got `200 OK` and then a reset in the body. With 20 each, all were whole.
- **0.5.0** has it too, with 24 cut. It did not promise otherwise.

## Cause

`Caller::respond` (`crates/node/src/gateway/caller.rs`) redirects the answer's claim to its connection. `take_back_from_one_above` (`fair_share.rs`) takes a researcher's *oldest* claim, which is the likeliest to be an answer under way, and that resets the connection.
By the code, a full port does the same to a connection that is writing (`until_evicted` in `crates/net/src/http/mod.rs`). That was not staged.

## Fix

An answer's claim is pinned for a minute, which is the longest deadline, and nobody takes a pinned claim back (`Claim::pin`).
That alone would let three researchers who never read shut everybody out. So a researcher may pin no more than stays unpinned, and an answer beyond that is refused with 503 before it is begun.
Four who pin all that they may, one after another, leave 32 MiB (`those_who_pin_all_that_they_may_leave_room_for_a_newcomer`). The fix leaves [GA5](GA5-answer-can-still-be-cut.md).

## Tests

The probe [`answer_is_cut_when_its_memory_is_taken_back`](../../checks/probes/deadlines/answer_is_cut_when_its_memory_is_taken_back.py), and `a_pinned_claim_is_not_taken_back_until_its_time_is_over` in `crates/node/src/gateway/fair_share.rs`.

## Cost

With many unread answers, refusals begin sooner: five equal researchers may pin 64 MiB each, where they held 77. Each further researcher who pins all that they may halves what is left, for a minute.
