# LI8: The sightings of one common spectrum kill a lab

It is fixed. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** `sizing.md`: unidentified spectra "take under a byte of memory each", so 1 GB will do. `limits.md`: "No single client can stop a gateway, a lab or the registrar", and costly searches may take 128 MiB at a lab. MEM-2 and LIV-6.
- **It takes** no fault, and one spectrum with the default options. The lab has a million unidentified scans of one background ion, in 20 runs. That is 1% of the 100 million that `unidentified.md` reckons with.
- **What happens.** The node idles at 40 MiB. One query takes it to 645 to 674 MiB, and three at once to 1,262 MiB. Under `ulimit -d` of 1 GiB it died in all three runs: twice at a single query with a deadline of 60 s, and once at three with the default deadline.
  With the same scans spread over 343 precursors, the queries stay below the peak of the uploads, which is 273 MiB.
- **Cause.** `DiskScope::all_matches` (`crates/index/src/disk/search.rs`) works on 64 groups of 32,768 rows at once, and each `Probe` keeps a `Pair` of 12 bytes for every paired peak of every row that may still match, until the last round.
  That is 600 bytes for each match, up to 1.26 GB for each thread, and none of it is claimed from `SearchMemory`.

## Fix

A search holds a bounded number of pairs, `Tuning::disk_search_pairs`. A group that passes the bound gives up the later half of its rows, and groups that find no room in a round are put off. Both begin again once the others are scored, from the rows that were still open.
So a thread holds at most 13 MB of pairs, whatever the tolerances are. Claiming the pairs from `SearchMemory` would only have turned the death into a refusal of a sound query.

## Tests

`a_search_among_copies_of_its_spectrum_holds_few_pairs_and_counts_each_copy_once`, and the property test against brute force, which now draws the bound too.
In the probe, three queries at once count all million scans, and stay below the peak of the uploads, which is 234 MiB.

## Cost

A group that is halved reads its pages again. That takes over 262,144 pairs in one group, so a query that is not among thousands of its own copies pays nothing.
The probe needs free cores: sightings give way to all other work, and on full cores they missed even its deadline of 60 s.
