# G41: Two replacements of one deposit both get receipts

An independent tester of the core found it.

**Promises.** SAVE-10 and BRIEF-3. `deposits.md`: "Of two replacements of one deposit, only the one that gets its number first is saved."

**How it shows.** No fault. Three requests with `replace=N` meet in a lab of two or three nodes: two new readings, and deposit N's own files, which get 200.
Both new readings get 201 with `"replaced": N`, and both are searched. In the probe, that was so for 5 of 150 races, and 0 of 150 with `control`.

**Cause.** N is kept after the first replacement was sent, and before the second. So the first is published beside N, and does not outrun the second, which withdraws N.
The first should get an error. But its upload looked only at whether N was withdrawn, and not at which replacement had done that.

## Fix

A replacement that has not overruled the keeping of its deposit gets no receipt while a later one is searched in that deposit's place (`refuse_passed_over` in `lab/machine/lines.rs`).
Its 503 names both readings, and says to withdraw one. A repeat gets the same until that is done.

## What stays open

**Both readings are still searched until a curator withdraws one.** That is the open case of [S15](S15-replacements-after-a-lost-disk.md), in which a failed replacement is searched beside a deposit that was kept.
We judged two ways out by reading, and tried neither. To withdraw the first could erase a deposit with a receipt, since another node may lack the note of the keeping.
To refuse the second would leave the first beside N, so the run would be doubled all the same.

## Tests

The quick test is `a_replacement_that_a_keeping_let_another_pass_gets_no_receipt` in `lab/tests/simulation/races.rs`, and the probe is `two_replacements_get_receipts`.

## Cost

None.
