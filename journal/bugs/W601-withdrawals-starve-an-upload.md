# W601: While the directory is slow, withdrawals can starve an upload

Found by parts 2 and 6 of the promise check at 14b2d6fc (seeds 558552 and 739352). It is open. Nothing was wrong or lost.

## How it shows

Plain deposits at healthy labs got 503 after 8 to 12 s, with "the lab's deposits have changed since the upload was judged". Each lab was taking about two withdrawals a second.
Both meshes had their one spell at the same moment, in which the median deposit went from 0.06 s to between 1.5 and 3 s. No sleeper woke late. Two builds were writing to the same disk, so we infer that syncs were slow.
Replacements get the same refusal on the `global` network ([F1001](F1001-slow-deposits-and-behind-on-far-links.md)).

## Suspected cause

By reading: a record commits only if the lab has retired nothing since the upload was judged (`requests/record_terms.rs`). Otherwise the node reads the directory and judges again, for up to 8 s (`requests/upload.rs`).
Withdrawals do not give way meanwhile. So once a try takes longer than the gap between two of them, nearly every try fails.

## Tests

There is none. The promise check reports it as LIV-1, "a healthy lab failed or held up a deposit".

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Withdrawals give way to an upload that has lost once.
