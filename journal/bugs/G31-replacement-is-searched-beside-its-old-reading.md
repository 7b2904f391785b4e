# G31: Every replacement is searched beside its old reading for a moment, and for seconds if a fault meets it

An independent tester of the core found it. It is open. No fix has been tried, since we found no small one: the directory would have to publish the new deposit and withdraw the old in one entry, and only once two nodes have the withdrawal.

**Promises.** `deposits.md`: "One of the two readings is searched at every moment" (it names both being searched only as the exception `half_replaced`). BRIEF-3, "no duplicates".
The answer is exact over the deposits that its coverage names. So if "one of the two" means "at least one", this is only a fault of the guide, which no longer warns of it as that of 0.3.0 did.

**How it shows.** No fault. During a plain `replace=N`, `complete` answers with `distinct: "spectrum"` have each of the run's spectra twice, and look-ups count them twice.
Without faults this lasts some tens of ms, and ends before the receipt. If the directory restarts or is cut off just then, it lasts through that: the recorder saw 4 cases of 2 to 5 s.

**How often.** The probe: 26 of 60 replacements were seen doubled by one polling client. `control`: 0 of 60. Hundreds in each run of the recorder.

**Cause.** `crates/lab/src/machine/line_keeper.rs:4-5` and `judge`: the old deposit is withdrawn only after the new one is published (`publisher.rs`, `Action::Publish`).
Those are two entries of the directory, and gateways read between them.

**0.3.0.** The probe cannot be staged there (its replacements get no receipt). Its guide admits the doubling after an interruption.

## Tests

The probe `replacement_is_searched_beside_its_old_reading` is expected to fail, and its control to pass.
