# The closing checks of 0.5.0

The checker of the first sections wrote none of the features. Its runs had five cores of a busy AMD EPYC, and so six labs where the check usually has twelve, unless a row says otherwise.

## What was checked against what

[The list of promises](../checks/promises/promises.md) was read against the brief, the contract, and the pages on promises, searching, copies, levels and upgrading. The other guides were not read again.
It already had replacements, sightings and unidentified spectra. The recorder had these gaps:

| Gap | What was done |
|---|---|
| No lab had a family of replicates | `--replicates` gives every lab some, and `.ci/rest` runs it |
| Its scorer had been compared with no other | A second one was written from the contract, and passes the contract's worked cases. Both give the same 8,148 hits for 560 queries |
| Python, the page and the `deposit` command met no faults | Three trials below, judged by the second scorer. They are not in the repository |
| No lab searched from its disk | A run with `memory_mb = 170` and `grow_onto_disk` |

Guesses that all researchers share were [taken out again](thresholds.md), so only each researcher's own were there to test. Nearly all the guessed batches of these runs were drills.

Two bugs were planted in 141b03b0, each for a short run with seed 8106.

| Planted bug | The usual data | `--replicates` |
|---|---|---|
| A bar also hides a hit of the same score | Caught, 202 times | Caught, 196 times |
| A family's bound on its rounding errors is four times too low | Missed, since it has no families | **Missed.** Families were opened, but at one lab this spoils only about one query in 1,000. The index's own test catches it |

## The promise check before the last changes

No run had a wrong, stale or revived hit, or lost a deposit.

| Run | Commit | Seed | Faults | Answers | Result |
|---|---|---|---|---|---|
| From the real 0.4.0 | 141b03b0 | 8104 | 34 | 13,033 | Passed. All 5,704 batches during it were good |
| The same, `--records` | 141b03b0 | 8103 | 36 | 26,994 | Passed. All 3,017 were good |
| The same, `--mishaps` | 141b03b0 | 8102 | 25 | 20,299 | **Failed,** by a fault of the check: it wanted a node of 0.4.0 to copy a log of format 4 |
| The same, with that scene replaced | 141b03b0 | 8102 | 26 | 9,575 | Passed |
| `--replicates`, nine labs on the `global` network and two cores | 141b03b0 | 8101 | 70 | 14,014 | Passed as a short check. The mesh was overloaded throughout, and one replica was unwell for 39 s after a restore |
| `--replicates` | 141b03b0 | 8105 | 50 | 8,276 | **No verdict.** It had no violation, but no answer in which one of its 73 breaches could be planted. Its look-ups now name peptides that labs hold |
| `--replicates`, three labs of 200,000 that search partly from the disk | e7bfbe6d | 8113 | 50 | 8,142 | **No verdict,** since that breach needs four labs. It had no violation but those of timing. With so little memory, most deposits got 503 |
| Part 1 | 141b03b0 | 8111 | 105 | 109,311 | **Failed.** The limit fell from 466 to 9 ([W500](bugs/W500-a-labs-work-grows-with-its-history.md)), and 1,092 violations of timing came with that. Another mesh answered at the port of `second_process`, whose own process had not yet logged a line |
| Part 2 | 54e0c3ea, with W500's partial cure | 8112 | 90 | 111,261 | **Failed.** The limit fell from 358 to 29, with 168 violations of timing. Another run shared its cores for five minutes |

In each upgrade, a lab with nodes of both releases gave 503 for some files that two of its nodes had just read, each by its own revision. A retry ends that. The check counts it among the verdicts that rest on timing, though it does not.

## What no new tester had tried, at 141b03b0

| Subject | Trial | Result |
|---|---|---|
| Large MGFs in pieces | 34 forms of a real library of 15 MB, each against the same bytes gzipped, which one reader parses. They had odd line ends, decoys, default charges, late faults and cuts | The same receipts, refusals and hits |
| Small files that overlap | 400 files in one command, at labs of one, two and three nodes, through 23 kills and pauses. One in six shared a scan with an earlier one | 1,003 deposits in the files' order, with no scan twice and no wrong hit |
| The command, Python and the page; hedges and compact replies | Real spectra with USIs at 16 labs on the `global` network, with deposits, withdrawals and 143 faults (seed 2) | 179,330 spectra, none wrong or stale. One of the page's eight runs did not end in 90 s, and was not traced |
| The same (seed 1) | 111 faults | **Void.** The trial had expected USIs of PXD000000, which a lab rightly keeps in |
| W260 | 60 rounded parts of a live deposit, of 1 to 10 scans, at its restarted peer | All refused |
| W203 | The scans go by a replacement, and the only node with their hashes is paused | 503, and then 409 at every node |
| W230, and the start with one read | A node misses a block, and then wakes or restarts alone. Twice a replica is paused or all restart | No hit in 1,194 searches |
| W293 | Grants with `--lift` that fail for a bad group, a bad name or a missing flag | The removals stand |
| W292 | Not tried anew | Only its probe |
