# W191: Stored entries that name no peptide can crowd a match out of the ten hits

It was left after such entries became faulty. It is fixed.

## How it showed

A lab deposited unidentified spectra under names such as `X[INFO:17]`, with 0.4.0 or earlier. Each is a peptide of its own, so ten of them filled an answer. `identify` ignored them, but never saw the true match at another lab.
In a trial with real spectra, 16 of 41 confident matches were left.

## Cause

A search is exact over every stored entry, and each tier keeps only the ten best peptides of its labs.

## The fix

An identification asks for named hits only, by a header that a gateway of 0.4.0 ignores. The gateway (`search/gateway/nameless.rs`) takes nameless hits out of each reply.
A reply of several labs whose full list had one counts for nothing, so the usual repair asks those labs again. A lab that has sent such a hit is asked in a request of its own, in this batch and in all later ones.
The hits are the ten best named ones among each lab's own ten best, and a lab that misses its repair is listed as missing.

| Option | Why it lost |
|---|---|
| The client searches a crowded spectrum again without those labs | It loses a true match of an excluded lab. It also spends the budget twice, needs a coverage for each spectrum, and the endpoint would need its own copy |
| Leaves drop such hits for an identification | It needs a new option on the wire, and so level 17 |
| Such entries become unidentified spectra | It changes what `search` finds in stored deposits, and does nothing for a lab that stays on 0.4.0 |

## What is left

A lab's nameless entries can still hide that lab's own matches, since a guarded lab gives only ten peptides. `identify` names the lab. A withdrawal of those deposits ends it.

## Tests

`nameless_entries_crowd_matches_out.py` tries the command and the endpoint. `search/tests/simulation/nameless.rs` checks the rule against an oracle, with and without faults.
