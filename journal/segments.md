# Segments, and when to merge them

This is the design of version 0.1. Its policy still holds, and what it calls a segment is now a layer: see
[layers.md](layers.md) and [index-damage.md](index-damage.md).

## The problem

The [kernel](kernel.md) wants a lab sorted by precursor, in blocks whose indexes never change. Deposits arrive all day, with
precursors everywhere, and must be searchable at once. With 50,000 spectra arriving every 10 s, a query may cost at most 1.3
times what it costs on a quiet lab.

## Shape

Each deposit becomes an immutable, sorted file, and a background thread merges such files (980d0bf). A search holds a snapshot,
so it never waits for either. Inserting into one sorted structure was not built: every deposit would touch most of its blocks.

- **There is no manifest.** A segment names its deposits and appears by one rename, and a merge removes its inputs last. After a
  crash, the files that verify are an index, once those that a larger one supersedes are set aside.
- **Nothing here is precious.** All of it follows from the [log](deposit-log.md), so a deposit's segment is not synced, and one
  that fails its checksum is built again. Only merges of 500,000 spectra or more are synced.
- **A merge verifies its inputs**, or damage would gain a fresh checksum.
- **Files are written with `write` and read through a map.** A full disk is then an ordinary error. Writes of 2 MB let Linux map
  the file in huge pages.

## The policy

A query pays for every segment, and most for one with a fragment index, of which it reads at least a whole block's look-ups.
So few segments matter more than few rewrites. A segment is merged with all smaller ones once they add up to a share of it.

This is the rule played out on sizes alone, as `merge.rs`'s test does: 1,000 deposits of 50,000 into a lab of 20 million.

| Share | Commit | Segments: mean, most | Time with two fragment indexes or more | Writes of each new row |
|---|---|---|---|---|
| All of it, as a binary counter does | not built | 5.3, 10 | 94% | 6 |
| A sixth | before 996c291 | 2.9, 4 | 79% | 17 |
| **A sixth, and from 2 million rows a sixteenth** | 996c291 | 2.6, 3 | 52% | 25 |
| A sixteenth | not built | 2.4, 3 | 56% | 29 |
| Always one segment | not built | 1, 1 | 0% | 900 |

Only the chosen policy has timings on record. They are from an EPYC whose runs vary widely ([docs/design/kernel.md](../docs/design/kernel.md)),
at 20 million spectra, with no threshold.

| | us a query | On one segment | Ratio |
|---|---|---|---|
| Segments of 19, 0.9 and 0.1 million, at rest; three runs, alternately | 33.5, 21.2, 27.9 | 32.3, 24.8, 21.9 | 1.04, 0.86, 1.28 |
| That lab while deposits arrive for 120 s; one run | 27.3 | 23.1 | 1.18 |
| A lab of one segment while deposits arrive for 60 s; one run | 28.4 | 25.1 | 1.13 |

The first lab is near the end of a cycle: four more deposits make its largest segment due. The benchmark merges on the thread
that deposits, so its deposits pause during that merge. A node's do not.

## What it costs

Merging 20 million rows took about 65 s of one core, judging by the length of those runs: 3 us a row. At 25 writes, a deposited
spectrum costs six times as much to merge as to take in. That is 0.4 cores at 5,000 spectra a second. A lab that is filled in a
burst pays less, since one merge takes all that has gathered.

A merge needs the disk for its inputs and its output at once, which is 36 GB for a lab of 50 million. At first it needed the
memory for both as well. Since 996c291 the output is read in only when the inputs are gone. Queries that come in between may wait
for the disk. **A large merge under a memory limit has not been tried.**

A small segment beside a large one is swept inside the index's kernel. That sweep at first asked for none of the other queries'
memory, and now does (44a6ddb).
