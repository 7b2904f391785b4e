# D10: withdrawals hid a healthy lab from a gateway that was cut off

Found by the testers of 8bd944f.

## How it showed

A gateway could not reach the directory. A lab that withdrew 60 deposits was `unproven` there for most of a minute, and one that withdrew a single
deposit stayed so for as long as its deposits came faster than searches. Searches with `as_of` lost the lab at every withdrawal, which `check`
showed as FRE-3. The probe is `checks/probes/coverage/withdrawals_hide_a_healthy_lab.py`.

## Cause

A lab's refusal told one thing: its new count, or else its next retirement. So the gateway needed a round trip for each retirement, and got none while
deposits kept coming. It also dropped a retirement beyond the count that it knew, and with it all later ones.

A lab excuses a pin for 8 s after it was last complete. The count of an `as_of` pin is old on purpose, so such a pin was never excused.

## Fix

One reply has the lab's count and the next 512 retirements, and the gateway takes in both. For `as_of`, only the pin's retirements must be recent.

## Tests

`crates/search/tests/search/cut_off_gateway.rs`, with a real view, coordinator and lab's link.

## Cost

A reply in which a lab is ahead has one more field, and the wire version has changed. A lab can now tell a gateway more for the same effort,
so a gateway keeps at most 100,000 retirements of a lab that the directory has not told it of.

## Review

The rule for `as_of` was read against the lease's argument, and gives no more than the 8 s that other pins have. A lab can speak only of its own retirements, but could make that costly,
and could name deposit 0: see [F95](F95-a-lab-that-says-it-differs.md). The new field now follows only a reply in which a lab is ahead, so every other reply is as it was,
and the probes that forge one send their first bytes again.

`check` played `outage` (seed 2701) and `gateways_only` (seed 2702) once each, on a machine so busy that a sleeping process woke up to 2.5 s late. No healthy lab was `unproven`.
Both runs broke LIV-1 and LIV-8, and the first broke FRE-3 in another way: the directory stopped after gateways had heard of a withdrawal and before its lab had,
so that lab was `behind` for a second, until a hint reached it.
