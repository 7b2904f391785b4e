# Z17: A second restore ended a gateway's doubt of a lab that had gone back

The lab's simulation found it, as a gap in what gateways remember. No release had that memory.

## How it showed

Seed 597 of `gateways_cover_no_lab_that_has_lost_what_they_have_seen` failed. A lab went back together with the directory, and a gateway withheld it. Before the verdict, the directory was restored again, from a backup that lacks the lab.
The gateway then covered the lab on its own word, without the four deposits that it had seen.

## Cause

A rewind ends all confirmations, and an unconfirmed lab is pinned to what was seen and not withheld. But only a page that names the lab pins it, and none came.

## Fix

A lab that is doubted at a rewind stays withheld until a page names it (`directory/witness.rs`). So it is `unproven` until it has joined again.

## Test

`a_doubt_outlasts_a_restore_that_forgets_the_lab` in the directory's tests. It was not staged on real processes.
