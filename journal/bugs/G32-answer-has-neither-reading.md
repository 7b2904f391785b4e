# G32: An answer covers a lab, and has neither reading of a run that is being replaced

An independent tester of the core found it. It is open, and no fix has been tried.

**Promises.** BRIEF-2, BRIEF-4 ("never silently incomplete"), SAVE-10, and `deposits.md`: "One of the two readings is searched at every moment".

**How it shows.** Deposit 47 has a receipt, and 50 replaces it while a batch is in flight. The answer is `complete`, with `covered: 48` and 47 in `retired`.
The lab was never in that state: its count is from before the replacement, and its retirements from after it. That receipt was 2 s old (FRESH-1), and nothing in the cause depends on its age.

**How often.** Three runs of three labs, in two answers (one `complete`, one `partial` with those labs covered), in one of 11 records.
Both came as the directory recovered from a cut of replicas.
**No probe shows it yet.** Our attempt at one passed in all its variants. It holds the batch up before the lab has searched, which is probably the wrong order.

**Likely cause** (from reading, not confirmed). `crates/search/src/gateway/standings.rs`. `renew` (148-160) and `hear` join a later state into the pins, with the longer list of retirements (260).
But `owe_at_most` (83) keeps the lowest count, and `count` (87), `target` (211) and `into_roster` (227) use that count with those later retirements.

**To try next.** Cut a gateway from the directory. Let lab A answer and vouch, while a paused lab B keeps the batch open. Replace at A, and heal, so that the batch is renewed.

**0.3.0.** Not tried.

## Tests

It has none yet.
