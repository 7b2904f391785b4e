# W360: A search with `as_of` covered later deposits of a lab that its first view had left out

## How it showed

In the short promise check with seed 1, on two starved cores, a gateway that had been paused answered an `as_of` of 169 deposits with 316. The hits were exact for the count that the answer named. 0.4.0 has the same code.

## Cause

A batch goes out on the gateway's present view, and is pinned again when the directory has been read. The first view withheld the lab, so its entry kept the view's own count, and not that of `as_of`.
The read let the lab in, and had one more retirement. `Standings::renew` joined the two entries as two states of one history, and a retirement makes a lab owe all deposits of the joined state.

## Fix

A lab that was left out starts afresh, so nothing of its earlier entry is joined (`search/gateway/standings.rs`).

## Tests

No schedule of the search's simulation had both `as_of` and a withheld lab. `a_lab_that_one_view_leaves_out_is_covered_at_just_the_count_that_was_asked` has, and failed before the fix.
