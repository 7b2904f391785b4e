# G39: A few schedules of the simulation lose a reading or give an inexact answer

The lab's simulation found them among 480,000 new schedules. They are open and untraced, no fix has been tried, and none has been shown on real processes. The checker may be wrong in some.

## How they show

| Seed | What the checker says |
|---|---|
| 52027128 | The reading that has a receipt is lost. A lone node had lost disks, the directory was restored several times, and an operator had accepted losses and settled a dispute |
| 52027912, 52028393 | An answer is not exact. The second is empty, as with [G34](G34-lost-withdrawal-leaves-a-deposit-without-bins.md) |
| 52057033 | Fixed. A node that refused a peer's records, having just given them up, also skipped that peer's policy, withdrawals and contexts |
| 52029964 | A context is lost, as with [G37](G37-replacement-by-0-3-0-loses-its-given-context.md) |
| 52034898, 52035139, 52056327 | The directory lacks a confirmed context, as with [G35](G35-late-write-brings-an-old-key-back.md) |

The first four seeds fail without the fix of G36 too.

## Tests

`a_reading_with_a_receipt_outlasts_lost_disks_and_a_settlement` plays the first, and is expected to fail.
