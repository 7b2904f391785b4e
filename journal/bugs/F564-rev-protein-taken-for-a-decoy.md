# F564: the Rev protein of HIV was taken for a decoy

Found by a tester of the clients, who read the code.

## How it showed

Peptides whose only protein was written as `REV_HV1H2`, its entry name in UniProt, were left out and counted as decoys. In mzIdentML that held even with `isDecoy="false"`.

## Cause

Every name that begins with `rev_`, in small letters or capitals, was a decoy's.

## Fix

`REV_` followed by nothing but the species code of a lentivirus is a real protein (`formats/src/proteins.rs`). The rule is in the corrected rulebook only.

A decoy's name still outweighs `isDecoy="false"`. An engine that was not told of a database's decoys calls them all targets, and to believe it would deposit them.

## Tests

`the_rev_protein_of_a_virus_is_no_decoy` and `a_decoys_name_outweighs_an_engine_that_denies_it` in `formats/tests/formats/decoys.rs`.

## Cost

None.
