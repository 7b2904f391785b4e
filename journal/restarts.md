# A large lab's restart

## The problem

In the second full-size run, 20 labs were killed. Nineteen were back after 13 to 60 s, and the largest, of 48.7 million spectra, not after 90 ([full-size-run.md](full-size-run.md)). The aim is 30 s.

Those labs had no room on the disk for their index, so each start was a rebuild from the log. That took about 6 µs a spectrum there, or 290 s of CPU for the largest.
Even with all 8 cores of its machine that is 36 s, and the other labs there need more than half of them.

## Options

1. **Keep the index on the disk,** as a lab does by default. The machines of that run had 2 GiB of disk free, and the largest index has 8 GB.
2. **Rebuild more quickly.** With four cores it would have to take 2.4 µs a spectrum on the slowest processor. No stage has over an eighth of the time, so we did not get near that.
3. **Rebuild without giving way.** That takes the cores from the seven other labs of the machine, and a good batch needs those too.
4. **Let the index outlast the process,** which we built. With `shared_memory_dir`, its files lie on a `tmpfs` and are mapped, not copied. A start maps them and checks them.

The fourth is off by default. An ordinary `/dev/shm` has no huge pages, and a mapped file can be damaged from outside, which a private copy cannot. It does not outlast a power cut.
An index that has a deposit which the log lacks is dropped at the start, since the data folder may have been emptied or restored.

Two smaller changes help every lab. The index's files are read by four threads, and a code of the log is read from one word in place of two reads of 128 bits.

## Measured

These are the seconds from starting a killed node to a complete answer and a 200 at `/healthz`. The machine was a Zen 5 with about twice as much other work as it had cores.
Each row is one run, and the last is three. **We did not restart a lab of 50 million.** The last column scales the first by the spectra, apart from the 2 s in which every start checks its log.

| The index | Spectra | Back after | CPU | At 50 million |
|---|---|---|---|---|
| On the disk, in the page cache | 10 million | 2.5 | 1.8 | About 5 |
| On the disk, dropped from the cache | 10 million | 2.6 | 2.6 | About 5 on this disk, and 18 on one of 500 MB/s |
| Rebuilt from the log | 10 million | 36 | 44 | **About 170, or 30 on eight idle cores** |
| In shared memory | 20 million | 2.2 to 2.3 | 1.8 to 2.2 | About 3 |

So a rebuild still misses the aim, and a full-size run that kills labs needs `shared_memory_dir`. We did not time the two smaller changes by themselves.
Reading the log's columns fell from 1.7 times the cost of preparing the peaks to 1.2 times.

## A lab of 50 million

Later we did restart one, at a80e70ed on eight idle cores of Zen 3. Its index has 8.1 GB, and its log 7.3. These are the seconds from the start to a complete answer with hits, once for each figure.

| The index | Back after | CPU | In huge pages |
|---|---|---|---|
| On the disk, in the page cache | 2.9 | 3.8 | 96% |
| On the disk, dropped from the machine's cache, though perhaps not from its host's | 4.7 | 5.5 | 96% |
| Rebuilt from the log | **38.6** | 272 | 96% |
| Rebuilt into an ordinary `/dev/shm` | **49.3** | 338 | 96% |
| Found there | 2.5, 2.5 | 2.5 | 96% |

**Shared memory no longer needs a special mount.** The index asks for huge pages with `MADV_COLLAPSE`, which any user may. So the documented command of `bench scale` now has `--set lab.shared_memory_dir=/dev/shm`.
It is not the default, since a lab cannot build its index in a `/dev/shm` that is too small, and most have half of the memory. `index_in_memory` alone still misses the 30 s, and so does a restart of the whole machine.

## Wrong guesses

- **"`MADV_COLLAPSE` works on any mapping."** Our first test of it had been put on a boundary of 2 MB by chance. The real index got no huge page until it chose its own addresses.
- **"A `tmpfs` with huge pages is mapped in huge pages."** After a restart none of it was, since the allocator turns them off for the process. Now 94% is. We checked that, and did not time searches on it.
- **"A complete answer shows that the lab is back."** With five random spectra it was complete 1.8 s into a rebuild, presumably because the lab's bins ruled them out. The runs above use 200.
