# F100: bursts of searches just within their allowance keep a lab from others

This bug is open.

## How it showed

One query in eight was for a peptide with 20,000 replicates, with the widest standard options. Four such batches every 1.5 s cost another researcher
the lab in about a third of their answers. `probes/bursts_within_the_allowance_block_lab.py` shows it.

## Cause

[C7](C7-common-peptide-blocks-lab.md) sets aside a search that overruns its allowance. With the widest standard options, that is 2 s for a full batch
even in a small lab. The ordinary threads take the oldest job first, and a burst is over before the leaf has begun to shed it.

## Fix

None yet. A smaller allowance would only call for more batches, and would set honest searches aside. Researchers should take turns on the ordinary
threads by the time that they have used there. The leaves' steering assumes that a lab serves the oldest request first, and must change with it.
