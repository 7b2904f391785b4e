# F190: a cut-off gateway lost far labs that deposit, and had the others search twice

Found by the reviewer of an earlier fix.

## How it showed

In the review of [F114](F114-frozen-hub.md), whose fix caused it. Gateways were cut off from the directory under `--wan global`, while four of eight labs took three small deposits a second.
75 of 114 answers listed a healthy lab as `unproven`, where none of 140 had before that fix. On one machine, a lab that took no deposits logged 67 batches for the 36 that were sent. Its budget was charged once for each.

## Cause

A lab that must vouch excuses nothing at first, and the batch is asked again with the count that it names. That second try was the whole batch, at every lab. It was made only if as much time was left
as the first had taken, and across the world the first takes half of a second's deadline.

## Fix

Only the labs that were ahead, or behind a new pin, are asked again, and their hits are merged with the others' (`search/gateway/next_try.rs`). Such a try cannot make an answer worse, so it is made whenever any time is left.
A gateway that has found a lab ahead in the last 8 s also leaves out the first wave while labs must vouch, so that two trips fit.

## Tests

The last two tests of `crates/search/tests/search/cut_off_gateway.rs`. `checks/probes/coverage/deposits_hide_a_far_lab.py` has both scenes, and both fail without the fix. With it, none of 128 answers in the first scene lacked a lab.

## Cost

Without a first wave there are no thresholds, so the batches of such a gateway cost labs about twice as much. When the whole directory is down there are no deposits, and that ends within 8 s.

A second trip still needs its time. It begins when the first has ended, so a lab that has just deposited is missing if another keeps the batch waiting until its deadline.

## Review

The merge was read against thresholds, the early stop, `distinct`, ruled-out labs and look-ups. A relay passes on only the hits of covered labs, and no covered lab is asked again, so no fault was found.

Then gateways were cut off from the directory on one machine, while three of five labs took about 400 deposits and withdrew nearly all of them again. 232 searches, with varied `k`, `distinct` and `min_score` and many ties,
and 54 look-ups were compared with what the deposits gave for each answer's own counts and retirements. All were exact, and none lacked a lab. How many had a second try was not counted.
`as_of`, labs that are `behind` and far labs were not tried.
