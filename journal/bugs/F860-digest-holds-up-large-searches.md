# F860: One researcher's digest held up the large searches of all others

## How it showed

A digest of 45 repeats of one residue, with a background of 30 MiB of it, took 11 s of CPU. One of 99,000 long peptides with a random background took 8 s. Meanwhile another researcher's search with a body of over 8 MiB waited past its deadline. Small searches and look-ups were not affected.

## Cause

A digest took the gateway's only turn for huge bodies, which large searches and the writing of large look-ups need too.

## Fix

Digests have a turn of their own, which researchers take by turns. Another researcher's digest can still wait for one such request.

## Tests

`test_a_long_digest_holds_up_no_large_search_of_another_researcher`, in `python/tests/test_digest_limits.py`.
