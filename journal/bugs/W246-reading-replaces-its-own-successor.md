# W246: A replacement was withdrawn as it was published, because its own predecessor named it

The lab's simulation found it, in 1 of 130,000 schedules. No release has it.

A restore dropped a first reading that was never published, and its replacement was adopted. The curator later sent the first files again, to replace that, and they got their old digest. The adopted record named this digest, so each of the two withdrew the other.

## Fix

A record takes nothing over from a later one that descends from it. And a replacement whose predecessor has no record is adopted only if that was withdrawn. Two later schedules showed that it could otherwise double the run.
