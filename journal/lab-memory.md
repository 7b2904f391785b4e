# A lab's memory

## The problem

A lab keeps its whole index in memory, and took deposits until the system killed it ([F910](bugs/F910-full-memory-takes-a-lab-down.md)). It then died at every start, on all its nodes.

## What must fit

The size of the index today is not enough to go by. Three things make the same spectra take more later, when no deposit can be refused any more.

| | Bytes a spectrum |
|---|---|
| Rows, in a layer below 800,000 spectra | About 240 |
| The sheets that a merge makes of them, with many replicates and with none | 154 to 365 |
| Packed, while all of them wait in a rebuild | 175 to 200 |

So each mapping of the index counts twice: what it takes, and what it is *expected* to take. Rows are expected to double. Sheets are expected to take 200 bytes a spectrum, or their own size if that is more.

## Options

1. **Go by the resident size alone.** It is mostly the allocator's leftovers in a small lab. After eight files of 10,000 spectra, whose index has 19 MB, a node held 95 MB, and 30 MB four seconds later. It also knows nothing of a later merge.
2. **Go by the index's own count alone.** It is steady and the same on all nodes, but blind to other programs on the machine. Under `ulimit -d` it also misses the allocator's reserve: 134 MB are mapped before the first deposit.
3. **Both, which we chose.** A new deposit needs its expected size to fit a capacity that follows from the limit alone, and needs some memory to be free now. Work on what was already accepted needs only the second, with a smaller margin.
   Otherwise a peer could refuse the copy of a file that the first node has just accepted.
4. **Rebuild in pieces where memory is short.** Rejected on paper. Small layers share fewer peaks, so 50 million spectra in three pieces would take about 190 bytes each, which is more than the packed ones.
   A rebuild only uses fewer threads.

The check runs inside the build, after each run and each segment, and not on the size of the upload. A file's size says little, since it may be compressed, and a repeated file must still get its receipt.

Nodes tell each other their capacity whenever they compare ledgers, and the least decides. A node that does not answer is left out, since it may be gone for good.
If the lab outgrows it meanwhile, it comes back as a node whose limit was lowered does: it stays up without an index, says why, serves its peers, and takes withdrawals.
(It now [searches from the disk](outgrown-index.md) instead.) Refusing to start was simpler, but a withdrawal is one of the two cures, and needs a running node.

The refusal is 503, as for a full disk, so `lab watch` keeps the run and tries again.

## Wrong guesses

- **"A warning at 80% is early enough."** With a limit of 300 MB the first refusal came before it. A merge holds a segment twice for a moment, and there that is a fifth of the capacity. The warning now comes at 70%.
- **"A third of the reserve is margin enough."** A node of 150 MB reached 162 MiB, since a build fills a run of 32 MiB and copies it before it looks again. The margin is now at least that much, if the limit allows.

## What is left

- Control groups were tested on files that we wrote, and not in a real container.
- The reserve for searches is fixed. Nothing stops very many costly searches from passing it.
- Under `ulimit -d 250M` a lab holds less than half of what it holds in a container of that size, because of the allocator's reserve.

## Tried by somebody who did not write it

A node of 200 MB that returned to a larger lab stayed up, said why it lacked deposits, and recovered after withdrawals. An index in shared memory followed a restored and an emptied data folder, but not a moved one (F1011).
A full `tmpfs` refused deposits with 503 and went on answering. It had no room to erase a withdrawn deposit, and `/healthz` said so. After a restart it was erased.
