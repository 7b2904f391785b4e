# LI4: A gateway that is starved in pauses of under 100 ms answers late

Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** As for LI3.
- **It takes** a gateway that stands still again and again for under 100 ms, which is just what a container's CPU limit does with its usual period, requests that need a while to come, and a batch that runs to its cut-off.
- **What happens.** With pauses of 80 ms in every 100 and full batches at 10 Mbit/s, 8 of 38 answers in two runs left up to 48 ms after their deadline of about 400 ms, by the kernel's stamps. None of 84 did without the pauses, and none of 36 with them if each request came in one piece.
  The default deadline has a wider margin, and there 1 of 9 was late, by 3 ms. So this may be a part of the late answers at full size (JN38), but hardly all of them.
- **Cause.** The kernel joins unread packets and dates them by the last. `crates/net/src/http/lapses.rs` makes up for that only after a gap of over `SHORTEST_LAPSE` (100 ms), while an answer may be begun 10 to 17.5 ms before its deadline (`node/gateway/deadline.rs`).
  It also remembers only the latest lapse, and sees none if just the connection's own thread stands still.

## Fix

A gateway looks at its clock every 5 ms, takes any gap of over 9 ms for a lapse, and remembers those of the last minute (`net/http/lapses.rs`). An answer keeps 10 ms in hand, so a shorter gap cannot make it late.
A request is also dated no later than the moment at which its task was woken (`first_wake.rs`), which covers a thread that stands still alone. [The journal](../deadlines-where-the-researcher-sits.md) has the options.

## Tests

The probe `starved_gateway_misdates_requests`, `a_pause_of_a_few_dozen_milliseconds_counts_too` in `net/src/http/tests.rs`, and the tests of `lapses.rs`. No test stops one thread alone.

## Cost

An idle gateway uses 1.6% of a core, where it used 0.9%. A request that comes at the end of a pause loses that pause from its deadline.
