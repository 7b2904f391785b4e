# F361: a side chain's modification moved to a terminus that had its own

Found by a tester of the clients.

## How it showed

TMT on the N-terminus and on a first serine was saved as `[TMT6plex][TMT6plex]-S` from pepXML and from the tables of FragPipe, Comet and Sage, but as `[TMT6plex]-S[TMT6plex]` from names.
A complete look-up named one of the five labs that held it. PEAKS' `K(+229.16)(+229.16)` had the opposite fault, and kept both labels on the lysine.

## Cause

Many tools write the terminus's mass on the first residue, so a mass that is usual on the terminus is moved there. Each modification was placed alone, without a look at the others.

## Fix

Every notation now places a peptide's modifications together (`peptide/placing.rs`). Of those that may be on either site, the terminus takes one at most, and none if it has its own.
The sum of two TMT labels on a first H, S, T or Y is taken apart, as it was on K. Only the corrected rules do this, so a restore gives what it gave.

## Tests

`a_side_chains_mass_moves_to_a_terminus_that_is_taken` and the test after it in `original_rules.rs` give both readings. `checks/probes/readers/side_chain_moves_to_a_taken_terminus.py` is the first case.

## Cost

An old deposit keeps the wrong name, and a look-up finds it by that name. [B1](B1-modification-on-the-wrong-residue.md#cost) says how to replace it.

If a file gives only the serine's mass, and leaves the terminus to `--fixed-modification`, the mass is still taken for the terminus's. That entry does not fit its precursor, and is refused.
