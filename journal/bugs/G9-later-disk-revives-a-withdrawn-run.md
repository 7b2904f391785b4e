# G9: A run that is withdrawn at a `damaged` lab comes back as its replacement, once a later disk mends the lab

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it showed

Deposit 2 replaces deposit 1. The lab and the directory go back, so the lab lists the run as deposit 1. `withdraw DIGEST` exits with 0, with "Hits stop within 10 s" and no warning. The node is started on a later copy, as it advises. The run is searched as deposit 2, and nobody is told. Nothing went back after the withdrawal but the lab's own disk.

## Cause

The withdrawal saw no replacement, and left `Closed`. The later ledger had `Published`, which overrules that. It must, since a withdrawal that loses a race against a replacement leaves `Closed` too.

## Fix

A withdrawal that has found nothing of its run searched leaves a second mark, `Ended`, and is confirmed only when that is on two nodes and in the directory. `Ended` overrules `Published` for a replacement that the directory has not published, and passes on to that one's own replacements. [The design](../lines.md#what-ends-a-line) has the options.

A lab of one node needs level 16 for this, since only the directory outlasts its disk. [S15](S15-replacements-after-a-lost-disk.md) lists that, with two rarer scenes that stay open.

## Tests

The quick test is `a_later_disk_brings_back_no_replacement_of_a_run_that_was_removed_since`, and the probe is `later_disk_revives_a_withdrawn_run_by_its_replacement`.

## Cost

A withdrawal takes its last steps twice, and adds 32 more bytes for each reading of its run. No time was measured.
