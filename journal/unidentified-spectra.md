# Sightings, and spectra that have no name

A new user's real run gave 773 searchable spectra of 23,777, and nobody could ask who else had seen one of the rest.

## They never rank

We first deposited 123 real repeat scans under placeholder peptides. The right peptide then came first for 2 of 41 queries, where it had for all. So they got a question of their own, with one row for each lab.

**Sightings travel as a look-up of spectra.** Every lab gets every spectrum, and its reply is a count that holds the rows. So pins, hedges, policy and budgets have no second copy, and no bin or ceiling has to know of unidentified spectra. The price is that no lab is ruled out.
Among identified spectra a lab asks the usual kernels for a ranked list above the floor. A list that is not full is every match, and only a query that fills it has all its candidates scored.
So the list's length decides the cost. These are 1,000 default queries, on a twentieth of the precursors of a generated lab of 20 million, three runs on a shared machine:

| The list's length | Queries that fill it | The processor's time for a query |
|---|---|---|
| 100 | 45 | 1.8 to 2.0 ms |
| 500 | 13 | 0.62 to 0.67 ms |
| **2,000** | 0 | **0.046 to 0.051 ms** |
| 8,000 | 0 | 0.050 to 0.051 ms |

The most that a query had was 1,477 matches. A query with more than 2,000 still pays for the scan, which takes about 40 ms here.

`Entry` stays the type of an identified spectrum, and `DepositEntry` is the enum. The main index takes only the first, so the compiler keeps the others out of searches.

## Where they live

| Option | Verdict |
|---|---|
| A third layout of the main index's segments | Not built. Its sort holds a whole rebuild in memory, at 175 bytes a spectrum, and any damage would stop searches for as long as 240 million take to index |
| Searching the log, with a list of precursors in memory | Not built. A query's 39,000 candidates lie in as many places, and the list alone takes 8 bytes a spectrum |
| Files sorted by precursor, and a scan of each window | Not built. It reads about 6.5 MB a query whatever the floor, and scores every candidate |
| **The same, with an index of fragments for each 32,768 neighbours** | Built |

The disk index knows a deposit by its digest and reading, and the main index says which it must have. So each is rebuilt without the other, and the lab's state machine knows nothing of it.
A node that lacks a deposit there refuses only the sightings that need it. The postings hold every peak, so they give the exact score, and no second copy is kept: 203 bytes a spectrum on the disk, and 0.40 in memory.

Files are merged by size, up to between 16 and 32 million spectra. Larger ones would make queries cheaper, but a withdrawal or `--replace` rewrites a whole file.

## Which pages a query reads

The query's peaks are looked up in three rounds. Those that are left can add at most the product of their norm and the row's, so a group in which no row can reach the floor is read no further.
These are pages for each of 300 queries, on a tenth of the precursors of 100 million generated spectra. A query meets 16 groups, which have about 26,000 pages.

| After each round, the share of a match's squared norm that is left | Strongest peaks first | Most weight for each page first |
|---|---|---|
| One round | 1,880 | 1,880 |
| 0.8, 0.5, 0.2 | 1,586 | 1,211 |
| 0.5, 0.2 | 1,428 | 1,104 |
| **0.35, 0.15** | 1,416 | **1,131** |
| 0.15 | 1,606 | 1,375 |

The rounds alone save a quarter, and the order another fifth. We took 0.35 because it reads 56 pages of rows and not 92, and so sorts fewer pairs.

**We had guessed 400 pages.** The strongest peaks are often the commonest, and take many pages in each group. And a query has 200 matches on average, so most groups of a known peptide are read to the end.
So the index reads three quarters of the bytes that a plain scan would, and in small pieces. Its gain is in the processor's time, and we did not measure a scan against it.
A second copy of each spectrum, to be fetched after the first round, might halve the pages for nearly twice the disk.

## Against the roofline

99,984,000 generated spectra in 12 files, on a virtual AMD EPYC of 32 cores, three runs (`cargo run --release --example disk_index -- FOLDER 100e6`). The guest's page cache was emptied before each query, and the host's cannot be.
Its disk gave 3,551 to 4,198 MiB/s in order, and 87,000 to 95,000 random pages a second with 64 under way. Eight queries of each run equalled brute force.

| One query, cold | Pages | The disk's least time for those | Median | 99th percentile | Slowest of 900 |
|---|---|---|---|---|---|
| Default options | 1,227 | 13 ms | 6.9 to 8.0 ms | 42 to 47 ms | 55 ms |
| Floor 0.5 | 1,871 | 20 ms | 15 to 16 ms | 60 to 81 ms | 90 ms |
| `fragment_da` 0.5 | 2,286 | 25 ms | 13 to 16 ms | 55 to 81 ms | 110 ms |
| No charge | 3,174 | 35 ms | 21 to 30 ms | 58 to 111 ms | 116 ms |

The pages are a mean, which the few queries with thousands of matches raise. The goal of 100 ms holds with the defaults, and is missed by the slowest queries of the last two rows.
On a shared disk under a load of 80, an earlier version's median was 29 ms, and its 99th percentile 169 ms.

A run of 24,000 queries on eight threads took 28.5 to 31.1 s cold, and 16.6 to 20.3 s warm. It reads 30 million pages, which is the whole index six times over. Reading that once in order would take 5.5 s, so **a whole run is five times above the disk's roofline.**
The processor is the limit, at about 5 µs a page. Adding up 33 postings' steps at once, and decoding only those of open rows, was slower: 7.8 to 8.6 ms a query against 6.9 to 8.0, by turns. Sorting a run's queries by precursor would let neighbours share their pages, but they reach a lab 200 at a time.

## The log

Format 4 adds each entry's kind and its trace: title, scan and retention time. The trace is no part of the digest of the entries, so a deposit is the same reading with or without it, and a lab beside a node of 0.4.0 simply drops it.

The command's converted MGF could have carried it as `TITLE` and `SCANS`. But a title can make an entry a decoy or give it a USI, and any new line changes the digest by which a lab knows a conversion of another release. So the trace has a field of its own, and a header gives the digest without it.

`--keep-unidentified` and `--publish-usi` are not among a deposit's sources. So the same files with either flag are the same deposit read otherwise, and the lab asks for `--replace`.

`--keep-unidentified` is off because [a guessed peptide can be tested](../docs/reference/privacy.md#unidentified-spectra) against spectra that nobody has reviewed. `--publish-usi` is off because runs are often named after patients.

## Archives

`--convert` and `--search` are shell commands that get the file as `"$1"`. We weighed `{input}` in a command that we split into words ourselves. A curator who needs a pipe then writes `sh -c '... {input}'`, and a file's name is shell text after all.
The tools keep no state: their output is moved into sight once they have succeeded, and its presence says that they are done.

## A main index that outgrows the memory

The disk index has no peptides, look-ups or outlines, which a search needs. So the main index got [a layout of its own for the disk](outgrown-index.md).

## Found on the way

The first promise check with unidentified spectra ran on two starved cores, and showed three faults that were older: [W333](bugs/W333-notice-hides-a-replaced-run.md), [W360](bugs/W360-as-of-covers-later-deposits.md), and a gateway on an empty disk that answered sightings with 400 until it had heard the mesh's level. It now answers 503.
