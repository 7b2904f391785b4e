# G39: A few schedules of the simulation lose a reading or give an inexact answer

The lab's simulation found them among 480,000 new schedules. They had five causes.

| Seed | Cause |
|---|---|
| 52027128 | The checker was wrong. It kept the readings of receipts that an operator's settlement had renumbered |
| 52027912, 52029964 | [G37](G37-replacement-by-0-3-0-loses-its-given-context.md), which needed a node of 0.3.0 |
| 52028393 | [G34](G34-lost-withdrawal-leaves-a-deposit-without-bins.md). It needs no backup in the middle of a restore: two old disks suffice |
| 52034898, 52035139, 52056327 | [G35](G35-late-write-brings-an-old-key-back.md) |
| 52057033 | A node that refused a peer's records, having just given them up, also skipped that peer's policy, withdrawals and contexts. It now refuses only the records |

## Tests

The seeds give other schedules since those fixes. The simulation fails whenever a node ignores a decision or a withdrawal that it has heard, and the other causes have their own tests.
