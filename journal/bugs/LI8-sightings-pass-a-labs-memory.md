# LI8: The sightings of one common spectrum kill a lab

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `sizing.md`: unidentified spectra "take under a byte of memory each", so 1 GB will do. `limits.md`: "No single client can stop a gateway, a lab or the registrar", and costly searches may take 128 MiB at a lab. MEM-2 and LIV-6.
- **It takes** no fault, and one spectrum with the default options. The lab has a million unidentified scans of one background ion, in 20 runs. That is 1% of the 100 million that `unidentified.md` reckons with.
- **What happens.** The node idles at 40 MiB. One query takes it to 645 to 674 MiB, and three at once to 1,262 MiB. Under `ulimit -d` of 1 GiB it died in all three runs: twice at a single query with a deadline of 60 s, and once at three with the default deadline.
  With the same scans spread over 343 precursors, the queries stay below the peak of the uploads, which is 273 MiB.
- **Cause.** `DiskScope::all_matches` (`crates/index/src/disk/search.rs`) works on 64 groups of 32,768 rows at once, and each `Probe` keeps a `Pair` of 12 bytes for every paired peak of every row that may still match, until the last round.
  That is 600 bytes for each match, up to 1.26 GB for each thread, and none of it is claimed from `SearchMemory`.
- **A sound fix.** Bound the pairs and not the groups: finish a group, and drop its pairs, once the total passes a few megabytes.
- **Probe.** `sightings_pass_a_labs_memory.py`.

## Tests

[`sightings_pass_a_labs_memory`](../../checks/probes/storage/sightings_pass_a_labs_memory.py) is expected to fail.
