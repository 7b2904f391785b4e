# LI9: Spectra at the limit of peaks take a small node far beyond its memory, and it then refuses every deposit

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `sizing.md`: 250 MB will do for a node, which refuses what would not fit. `deposits.md`: "A large file needs no extra memory, apart from its part of the index." MEM-2.
- **It takes** two uploads at once, each of 30 spectra with the million peaks that `formats.md` allows, at an empty node with `memory_mb = 300`.
- **What happens.** The node peaked at 401 to 508 MB in every run, at which a container would have killed it. With the same peaks in spectra of 10,000 it took 90 MB.
  In four runs of five in which a small file was then sent three times a second, the empty lab refused that file for as long as we tried, which was up to 40 s. In the one that we watched, it kept 440 MB all that time. With a second between the tries it recovered.
- **Cause.** `CHUNKS_AHEAD` (`crates/lab/src/curators/read_ahead.rs`) and `BATCHES_AHEAD` (`crates/library/src/deposit_builder.rs`) count chunks, and a chunk has at least one whole spectrum of 16 MB. So each upload holds a dozen.
  Free memory goes back to the system only when a blocking thread has been idle for 2 s (`on_thread_stop` in `crates/node/src/lib.rs`), while `memory/limits.rs` counts it as used.
- **A sound fix.** Bound both queues by their peaks. Release the allocator's free memory before a deposit is refused for memory.
- **Probe.** `long_spectra_pass_a_labs_memory.py`.

## Tests

[`long_spectra_pass_a_labs_memory`](../../checks/probes/storage/long_spectra_pass_a_labs_memory.py) is expected to fail.
