# D9: a long reply passed for a stall

Found by the testers of 8bd944f.

## How it showed

A healthy lab on a link of 20 Mbit/s needed a second to send one reply. Its leaf called it `stalled` after 0.4 s, at every try (`checks/probes/coverage/long_reply_passes_for_a_stall.py`).

## Cause

Only whole frames were signs of life, and the lab's heartbeats waited behind the long one.

## Fix

A receiver reports that more of an unfinished frame has come, at most every 20 ms, and every tier takes that for its child's heartbeat (`node/src/driver.rs`). The simulated WAN
delays whole frames, and now also says when a long one is coming in. A lab gains nothing by it that it could not have by sending heartbeats.

## Tests

`the_first_half_of_a_frame_is_a_sign_of_life` in `net/src/connection.rs`, and `a_lab_whose_long_frame_keeps_coming_is_not_stalled` in `node/src/aggregator/labs.rs`.

## Cost

A batch whose reply is behind the long one now waits for it, at most until its cut-off, where it used to lose the lab.

## Review

The probe passes. A lab that trickles a frame gains nothing over one that sends heartbeats. The case between two aggregators shares the code, and still has no test of its own.
