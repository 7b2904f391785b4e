# F465: the order of two masses on a first residue changed the peptide's name

Found by a tester of an earlier fix.

The fix of [F361](F361-side-chain-moves-to-a-taken-terminus.md) caused it.

## How it showed

`S[+42][+229]AK` was `[Acetyl]-S[TMT6plex]AK`, but `S[+229][+42]AK` was `[TMT6plex]-S[Acetyl]AK`. So a look-up of one would miss a lab that had deposited the other.

## Cause

Of the masses that suit both the terminus and the side chain, the terminus took the one that was written first.

## Fix

It takes the one with the lowest accession in Unimod (`share_front` in `peptide/placing.rs`). That is `Acetyl` if it is among them, which a protein has before any label is added.

## Tests

`the_order_of_a_first_residues_masses_does_not_matter` in `original_rules.rs`.

## Cost

Such a spelling cannot say which mass is the terminus's. To get the other reading, write that mass before the residue: `[+229]-S[+42]AK`.
