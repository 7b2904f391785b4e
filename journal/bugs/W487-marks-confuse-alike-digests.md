# W487: Marks confused deposits whose digests begin alike

The probe `half_done_replacements_are_upgraded` found it, as a lab that was `damaged` without any restore. No release has it at level 17.

## Cause

A client chooses its `sources`, and may number them with leading zeros. The command never does. A link names its deposit by a hash for that reason, but most marks had the first 8 to 16 bytes of the digest.
So one deposit's mark counted for the others. The lab reported a replacement as lost that nobody had made. Worse, the withdrawal of one run called off the replacement of another, which then had no reading.

The simulation's digests were all hashes. With alike ones, 66 of the first 200 schedules failed.

## Fix

A mark names a file by a hash (`lab/machine/marks/mod.rs`). That a whole run is withdrawn is a link of its own, and no longer the link that 0.4.0 gave a replacement.
What a node of 0.4.0 must read keeps its form: those links, and a retirement that has lost its number while the lab has such a node.

## Tests

`they_do_so_too_if_the_digests_of_runs_begin_alike`, and the probe.
