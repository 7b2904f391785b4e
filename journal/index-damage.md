# Damage to a running lab's index

## The problem

Version 0.1 searched its segments through memory maps, and verified their checksums only when it opened or merged them.
One byte changed in a live file turned `PEPTIDEWWK` into `QEPTIDEWWK` in a complete answer, and a changed length aborted the node.
A file that was cut short would have killed it with SIGBUS.

## The options

| Option | Damage to a file | Damage to memory | Cost |
|---|---|---|---|
| Keep the maps, and scrub | Wrong scores until the next scrub, and SIGBUS | The same | None |
| Keep the maps, and check every cache line as it is read | Caught, but for SIGBUS | Caught | Not built. Four bytes in 64 would add 6.7% to the index, and a query reads about 700 lines |
| **Read each file into the process's own memory, and scrub** | Never reaches a search | Wrong scores until the next scrub | A start copies the index, and a lab must fit in memory |

The third avoids the larger half of the problem. A file is verified on its way in, and is never looked at again by a search.
A lab that did not fit in memory was too slow to be of use anyway. The same choice gives huge pages on any file system, and
an index with no files at all (`index_in_memory`) is then the same code with nowhere to write.

We timed only the arithmetic of the second option, in a throwaway loop on a Xeon. CRC-32C over the 830 lines that the compact kernel reads for a query took
2.25 to 2.27 µs in three runs, with every line in the cache. That is a sixth of a query at a full-size lab.

What is left is faulty memory, which can as well strike the heap that holds a query or a reply. Checking every line would close
the window only for the index, so we did not pay for it, and [the promises](../docs/reference/promises.md) state the window.
What a hit *says* is worth more than its score, and is read only for a few hits, so that part is checked on every use: a group's
label in a compact segment, and a row's label in a sparse one. The row's checksum took the place of a second copy of its key, so
thin labs did not grow.

## What happens

| Found | By | Then |
|---|---|---|
| A file differs from memory, or is gone | The scrub | It is written again. Searches notice nothing |
| Memory fails its checksum | The scrub, a merge, or a search that meets a damaged label | That search gives no answer, and the index is built again from the log |
| A file fails at a start | Recovery | Its layer is dropped, and those deposits are built again |

Rebuilding only the damaged range, or reading it back from a sound file, would shorten an outage that is rare, and
28 s long for 50 million spectra on 8 cores. Neither was built. A merge verifies its inputs after it has read them, so damage cannot gain a fresh checksum.

## How it is tested

`cli/tests/custody/index.rs` changes a peptide and a length in a running lab's file, cuts the file short, and removes the folder.
It also changes a peptide in the node's memory, through `/proc`. Every answer is checked against the oracle.
`index/src/catalog/tests.rs` changes random bytes of segments in both layouts, mends their files' checksums, and searches and
merges them with every kernel. It ran 10,000 such segments once, with the first compact kernel, and runs 600 in the suite: no panic, and no hit that was never deposited.

## A read error is not damage

Version 0.1 marked a deposit as damaged at the first failed read, or if its file had a later format, and never read it again.
The operator was then told to restore or retire it, and retiring cannot be undone. Now an error must last a minute, the file is tried
again for as long as it fails, and a later format is an error of its own that leaves the file alone.
