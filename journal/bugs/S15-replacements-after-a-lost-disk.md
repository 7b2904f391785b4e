# S15: A lost disk, an old node or a race can still leave a replacement searched

It was found by the lab's simulation and by reading, as what the fixes of [S1](S1-unfinished-replacement-revives-a-run.md) and [K9](K9-interrupted-replacement-stays-double.md) left. It is open.

## How it shows

Two replacements of one deposit are both searched if a node of 0.3.0 publishes the second, or if their marks are lost. In the latter case, withdrawing one does not name the other.
A later disk can bring back the replacement of a run that was removed at a `damaged` lab, in three scenes that [G9](G9-later-disk-revives-a-withdrawn-run.md)'s fix leaves: every disk is exchanged at level 15, the run was only retired, or the lost replacement was a revival.
By reading, if an abandoned replacement was made of the same files with other flags, and is withdrawn, those files pass for withdrawn although their first deposit was kept. Reviving them would double the run.
A replacement that fails because its deposit was kept is searched beside that deposit, and beside a later replacement of it ([G41](G41-two-replacements-get-receipts.md)).
A replacement that 0.3.0 accepted is searched if it is recorded just after the withdrawal.
In a lab of four or more nodes, two that have not heard of a withdrawal can publish a replacement. A node of 0.3.0 obeys no mark. [The design](../lines.md#what-stays-open) lists every case.

## What is fixed

A failed `--replace` that finished late doubled the run beside a later one ([Z3](Z3-abandoned-replacement-erases-a-later-one.md)). Now [the replacement that gets its number first](../lines.md#what-ends-a-line) is the only one that is published, and the other gets no receipt.
The simulation no longer excuses two live readings, which 61 of 600 schedules had. The quick test is `an_abandoned_replacement_gives_way_to_one_that_has_its_number`, and the probe is `abandoned_replacement_doubles_the_run`.

Two more cases erased a deposit after its receipt. Both were found by reading, and are staged only in the simulation (`half_done_lines.rs`).

- An abandoned replacement finished late, and withdrew a deposit whose own files the curator had sent again with `--replace`. Such a receipt now leaves [a note](../lines.md#notes), and only a replacement that is sent afterwards overrules it. The abandoned one is searched beside the deposit, and reported.
  A repeat without `--replace` leaves no note, since the watcher repeats every file at each start.
- A revival at a node of 0.3.0 was withdrawn ([Z4](Z4-new-node-withdraws-a-revival.md)), if a newer node had marked an unfinished replacement with the same digest. While a peer is known to run 0.3.0, only a withdrawal that is under way now stops a recorded replacement.
  So in such a lab, one that is recorded just after the withdrawal is searched, whichever node accepted it.

## Suspected cause

At level 15, the marks that tie a replacement to its deposit are only in the lab's ledgers. From level 16 [the directory has them too](S10-lost-disk-forgets-a-barred-file.md), and both must go back to lose one. Nothing records in which order a curator sent two uploads.

## Leads

The note of a deposit that was kept could bar the abandoned replacement too. Every node would have to judge that alike, or one could erase a deposit that has a receipt.

## Tests

`at_level_15_a_later_disk_still_brings_a_replacement_back` in `simulation/ended_lines.rs` is expected to fail. No open case has been staged on real processes. These excuses stay in `simulation/lines.rs`:

| Excuse | What it accepts |
|---|---|
| `may_be_double` | A doubled run with two sets of files, after two ledgers or a lab's only one were lost at level 15 |
| `has_rivals_in` | After the same loss, a withdrawn run that is searched, if it had two replacements of one deposit |
| `may_have_forgotten_lines` | Any count of live readings, after both a lost disk and a restore of the directory |
| `is_gone` | A withdrawn run's file or context on a disk, after any lost disk |
| `allow_erasing` | The erasure of any reading, once a curator has asked to withdraw its run |
| `contested` | The erasure of a replacement that has no receipt |

At level 15, without the second and the third, 21 of 20,000 schedules fail. Before level 16 was added, seed 3897 failed even with them. By its trace, a record commits after the withdrawal, and the lab's only disk is then lost with its marks.
