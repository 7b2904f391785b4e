# LI9: Spectra at the limit of peaks take a small node far beyond its memory, and it then refuses every deposit

It is fixed. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `sizing.md`: 250 MB will do for a node, which refuses what would not fit. `deposits.md`: "A large file needs no extra memory, apart from its part of the index." MEM-2.
- **It takes** two uploads at once, each of 30 spectra with the million peaks that `formats.md` allows, at an empty node with `memory_mb = 300`.
- **What happens.** The node peaked at 401 to 508 MB in every run, at which a container would have killed it. With the same peaks in spectra of 10,000 it took 90 MB.
  In four runs of five in which a small file was then sent three times a second, the empty lab refused that file for as long as we tried, which was up to 40 s. In the one that we watched, it kept 440 MB all that time. With a second between the tries it recovered.
- **Cause.** `CHUNKS_AHEAD` (`crates/lab/src/curators/read_ahead.rs`) and `BATCHES_AHEAD` (`crates/library/src/deposit_builder.rs`) count chunks, and a chunk has at least one whole spectrum of 16 MB. So each upload holds a dozen.
  Free memory goes back to the system only when a blocking thread has been idle for 2 s (`on_thread_stop` in `crates/node/src/lib.rs`), while `memory/limits.rs` counts it as used.

## Fix

Both queues are one `Handover` (`library/handover.rs`), which counts peaks. A spectrum that outweighs the queue is done with before the next is read. The digest of the entries no longer copies a whole spectrum.
That alone left a peak of 296 MB, since each upload still holds several forms of its one spectrum. So a node with less than 1 GiB reads one large file at a time.
Nothing is refused for want of memory before the allocator has given back what it holds unused.

## Tests

`the_longest_spectra_go_one_at_a_time`, `a_small_node_reads_one_large_file_at_a_time` and `only_a_refusal_releases_memory_and_is_asked_again`. The probe now peaks at 191 MB, in a development build.

## Cost

A node with less than 1 GiB takes large files one after the other. Spectra of over 196,000 peaks are read and indexed in turn, and not side by side. We timed neither.
A node whose index is full can still pass its limit, which is [JN32](JN32-memory-limit-is-no-bound.md).
