# Q4: A repair mixed two contexts of a deposit

It was found by an independent tester of searches.

## How it shows

A curator withdraws one deposit and corrects another within a quarter of a second, among far regions. A `complete` answer has the corrected deposit's best hit, and lacks its second. That was so in 11 to 37 results of about 2,300.

## Cause

A pin has no version of the contexts. The lab answers by the old context and repairs by the new one, and `search/gateway/findings.rs` keeps the hits of both replies.

## Fix

When a lab answers a search with a filter twice, the gateway compares the replies. If one has a hit that would have ranked in the other, and the other has no hit of that deposit, the earlier reply is void for that lab (`Findings::disown_other_contexts`).
The existing rule for void hits then decides who is asked again.

Voiding the earlier reply at every repair would have been shorter. But that unsettles the labs whose hits were merged with it, so by reading most repairs would have needed one more round.

## Tests

`changing_pins/filtered.rs` in `search`, and the probe `freshness/repair_mixes_two_contexts.py`.

## Cost

A search without a filter, or whose labs answer once, does no more work. A tie at the k-th score, or a better hit of the same peptide, can void a reply needlessly.
