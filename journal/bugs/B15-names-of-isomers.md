# B15: Butyryl and Lactylation were named Crotonaldehyde and Carboxyethyl

Found by the testers of 8bd944f.

## How it showed

A pepXML file gives masses. On lysine, +70.0419 was saved as `Crotonaldehyde` and +72.0211 as `Carboxyethyl`, so a look-up of `K[Butyryl]` did not find it.

## Cause

Each pair has the same atoms, and the lower Unimod accession won.

## Fix

Where pepXML's `description` names one of the isomers, that name is used. A bare mass, in any format, now gets the modification that searches are usually after: `Butyryl`,
`Lactylation`, and for the same reason `Hexanoyl`, `Itaconatyl` and `MG-H1`. No mass can prove which isomer was meant, so [formats.md](../../docs/reference/formats.md#peptides) lists this choice.

## Tests

`a_mass_that_isomers_share_gets_the_declared_name_or_else_the_likelier`.

## Cost

Saved deposits keep their old names, and are found by those. What [B1](B1-modification-on-the-wrong-residue.md#cost) says of restores holds here too, also for a run with identifications.

## Review

Look-ups by the bare masses on lysine give the preferred names. `K[Crotonaldehyde]`, `K[UNIMOD:253]` and `K[Carboxyethyl]` keep theirs, so old deposits can still be found.
