# G32: An answer covers a lab, and has neither reading of a run that is being replaced

An independent tester of the core found it.

**Promises.** BRIEF-2, BRIEF-4 ("never silently incomplete"), SAVE-10, and `deposits.md`: "One of the two readings is searched at every moment".

**How it shows.** Deposit 47 has a receipt, and 50 replaces it while a batch is in flight. The answer is `complete`, with `covered: 48` and 47 in `retired`.
The lab was never in that state: its count is from before the replacement, and its retirements from after it. That receipt was 2 s old (FRESH-1), and nothing in the cause depends on its age.

**How often.** Three runs of three labs, in two answers (one `complete`, one `partial` with those labs covered), in one of 11 records.
Both came as the directory recovered from a cut of replicas.

**Cause.** A gateway takes in a later state of a lab while a batch is under way, from a read of the directory or from the lab's own word (`search/gateway/standings.rs`).
It took that state's retirements at once, but let the lab owe the lowest count that it had heard. So it joined a count from before a replacement with the retirements from after it.

## Fix

A lab owes all deposits of the state whose retirements its pin has. If it has searched fewer, it is asked again, and is missing if it cannot answer in time.
We did not ignore the later retirements instead, since a read may bring one that was confirmed before the batch came.

## Tests

The quick tests are `a_retirement_that_a_read_brings_comes_with_the_deposits_before_it` and `a_retirement_that_a_lab_names_comes_with_the_deposits_before_it`.
The lab's simulation now checks that no answer has a gap in a run, although its usual schedules pass that without the fix too. The probe `answer_has_neither_reading`, by a second tester, shows it on real processes: in 3 of 5 rounds before the fix, and in none after. With gateways that were cut off again and again, it had hit up to 72 runs in two minutes. Gateways of 0.3.0 still have it ([G51](G51-old-gateway-answers-with-neither-reading.md)).
`a_lab_that_could_not_vouch_is_asked_alone_once_the_directory_has_been_read` had expected this very state of a second lab. That lab now only gains a deposit there, and is still not asked again.

## Cost

A lab that has both gained and retired a deposit while a batch is under way may search that batch twice.
