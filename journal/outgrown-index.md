# An index that has no room in memory

## The problem

A node that started with too little memory [stayed up and searched nothing](lab-memory.md). So did one whose lab had grown while it was away.
It had to go on answering, exactly, with every byte checked that comes from the disk, and with no change for a lab that fits.

## Options

| Option | Verdict |
|---|---|
| Map the segments' files, and let the system page them | Not built. A page that comes back from the disk is unchecked, and a short file kills the node ([index-damage.md](index-damage.md)) |
| Read a whole segment of sheets when a query needs it, and check it | Not built. A large layer has about 128 segments, and a batch of 200 queries meets most of them. Each batch would read gigabytes |
| Checksums for each page of a sheet | Not built. The kernel follows addresses all over a sheet, so each of its steps would have to ask whether the page is there |
| The [disk index](unidentified-spectra.md) of unidentified spectra, as we had planned | Not built. It has no peptides, look-ups or outlines, and its pruning needs a high floor. A ranked search would have been a second kernel |
| **Segments of rows, cut into pieces with a checksum each** | Built |

Rows are sorted by precursor, so a window is one stretch of a file. A piece is one block of 256 rows, about 60 KB. Once it has been read and checked it is an ordinary segment of rows,
and the scan of thin labs searches it. `index/search/from_disk.rs` only lists the pieces and merges the lists of hits. We tried no other size of piece.

The third layout has the trailer, the stamp and the name of any segment. So recovery, merges, withdrawals and the scrub needed no new rule. The plain scan, outlines and peaks reach it through `visit_block`.
A segment keeps its file open, so a search outlasts the merge that removes it. Its table takes 40 bytes for each piece.

## What goes to the disk

The issue asked for the oldest deposits. But merges mix all deposits into one layer, and every query meets all of them. So the unit is the segment, which is a range of precursors.

- A build that is refused room has *outgrown* the memory. Its sorted runs move into nameless files, in checked chunks, so a rebuild of any size is still one pass.
- From then on, a segment stays in memory if the index is below its share and memory is free. The same rule moves segments back in a merge, and an eager merge is begun for that when there is room.
- An index that is all in memory behaves as before, and its merges wait for room. Otherwise the allocator's leftovers after a burst of deposits would push a lab that fits onto the disk.

An index of sheets that does not fit at a start is dropped, and built again from the log. Converting its files one by one would have been a second path for a rare event.
Damage to a piece is treated like damage to memory: the whole index is built again.

**New deposits are still refused when the memory is full,** unless `grow_onto_disk` is set. Otherwise one upload could make a busy lab several times slower, and nobody would have chosen that.

## Figures

One generated lab of 5 million in a running mesh, with `memory_mb` as the limit. `bench mesh` offered 10 batches of 100 a second for 9 s, three times in a row. The figure is the whole node's processor time for each query.
It was a development build with optimisation, on eight cores of a busy virtual AMD EPYC. For the last row, the index's files were dropped from the guest's page cache every 50 ms. The host's cache cannot be emptied.

| Limit | In memory | On the disk | The start, with its rebuild | Peak of resident memory | µs a query |
|---|---|---|---|---|---|
| None | 1,056 MB | 0 | | 1,051 MiB | 24, 24, 22 |
| 1,200 MB | 590 MB | 491 MB | 8 s | 1,099 MiB | 81, 72, 68 |
| 300 MB | 131 MB | 974 MB | 20 s | 268 MiB | 98, 80, 76 |
| The same, cold | | | | 268 MiB | 201, 223, 193 |

Half of the index on the disk costs nearly as much as most of it. We did not look into why. The part that stays in memory is that of the lowest charges and precursors, which is not chosen by demand.
A query reads all its candidates, so its cost grows with the lab: 2,200 candidates of a lab of 20 million are about 600 KB.

## Wrong guesses

- **"The capacity is the right share for an outgrown index too."** A node of 250 MB that grew onto the disk reached 262 MiB, since an upload and a merge both found room at once.
  With three quarters of it, and new deposits going to the disk from there on, it reached 236 and 240 MiB, which is its whole limit. An index that cannot all fit now keeps half, **which did not lower that peak:** 239 and 240 MiB.
  So the peak is probably that of an upload beside a merge. These runs used a development build, whose mapped code counts too. With it, the scene `grows_onto_the_disk` fails on its limit of 238 MiB.
  The table above is from before that change.
- **"One more setting does no harm."** `up` wrote `grow_onto_disk = false` into every lab's file, which a node of 0.4.0 refuses. It is now left out unless it is set.

## A trial by the guide

Two meshes of one lab got the same deposits, replacements and withdrawals, and one lab had `memory_mb` and `grow_onto_disk`. It was killed during most deposits and at some starts, and its files were flipped, cut, zeroed, swapped and deleted.
After each of 21 steps we compared six kinds of search, two of sightings, and look-ups. All were equal, for about 400,000 spectra under 120 MB and 1.9 million under 300 MB. The queries came from the deposited files, three of which were real.
In the larger lab only the flips made the running node rebuild. The other damage was to two files each, and no search met it.

With release builds, resident memory peaked at 262 MiB under the limit of 300 MB, but at 165 MiB under that of 120 MB. So `memory_mb` is no hard bound for a small node that grows.

## What is left

- The first look-up, and each outline for a new leaf, read the whole index.
- A search with `after` reads the pieces of older deposits too.
- Control groups were not tried, and nothing larger than 5 million spectra was.
