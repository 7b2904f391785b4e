# Z16: One simulated answer with contexts was not exact

The lab's simulation found it. It is open.

## How it shows

Seed 773 of `no_confirmed_context_is_undone_or_lost` failed with "an answer is not exact", just after the fix of [Z15](Z15-repeated-withdrawal-misses-a-revival.md). Any change of the machine or of searches changes that schedule, so a pass of that seed proves nothing.
A run had been revived at two nodes while its withdrawal was repeated, and given several contexts. The answer had a hit of it, and came 40 ms after a curator had begun to withdraw it again.

## Suspected cause

It is unknown. A node may have had another context for the revival, after discarding that of the barred upload with the same digest. The checker could also be wrong.
