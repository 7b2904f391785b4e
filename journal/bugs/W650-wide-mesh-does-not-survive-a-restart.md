# W650: A mesh with hundreds of aggregators did not come back after a restart of all its nodes

**It is open.** A review of 0.5.0 found that what was left can be cured, as [the end of this page](#what-is-still-open) says. The text up to there is older.

The run at full size found it. It is fixed, and [the journal](../directory-at-full-width.md) has the causes and the measurements.

## Tests

`few_keepers_bring_every_word_and_many_do_not_flood_the_leader` and `work_is_not_repeated_until_it_has_rested`. The fault itself needs `bench scale` on several machines.

## What is still open

### How it shows

**A whole restart at full size.** The directory collapsed, and labs had to return in waves. The fix ran only with thin labs on 16 machines, where the replicas still lost their leader at least three times in 40 s. If one keeper alone reaches the directory, it needs four minutes. Every lab also gets the whole chart of the tree at each change, which is about 84 MB at that size, and was never measured.

### Cause

Raft's messages share their threads with 2,000 labs and 672 keepers (`crates/directory/src/replica/keepers.rs`).

### Proposed fix

Give Raft threads of its own, bound the panel at a few dozen keepers, and restart a full-size mesh once.
