# D10: withdrawals hid a healthy lab from a gateway that was cut off

## How it showed

A gateway could not reach the directory. A lab that withdrew 60 deposits was `unproven` there for most of a minute, and one that withdrew a single
deposit stayed so for as long as its deposits came faster than searches. Searches with `as_of` lost the lab at every withdrawal, which `check`
showed as FRE-3. The probe is `probes/withdrawals_hide_a_healthy_lab.py`.

## Cause

A lab's refusal told one thing: its new count, or else its next retirement. So the gateway needed a round trip for each retirement, and got none while
deposits kept coming. It also dropped a retirement beyond the count that it knew, and with it all later ones.

A lab excuses a pin for 8 s after it was last complete. The count of an `as_of` pin is old on purpose, so such a pin was never excused.

## Fix

One reply has the lab's count and the next 512 retirements, and the gateway takes in both. For `as_of`, only the pin's retirements must be recent.

## Tests

`crates/search/tests/cut_off_gateway.rs`, with a real view, coordinator and lab's link.

## Cost

A reply has one more field, which is one byte when it is empty, and the wire version has changed. A lab can now tell a gateway more for the same effort,
so a gateway keeps at most 100,000 retirements of a lab that the directory has not told it of.
