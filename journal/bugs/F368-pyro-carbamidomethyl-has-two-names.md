# F368: a first cysteine with +57.021 and -17.027 had two names

Found by a tester of the clients.

## How it showed

One match was saved as `[Pyro-carbamidomethyl]-C` from pepXML, and as `[Ammonia-loss]-C[Carbamidomethyl]` from Comet's table or a PIN. A complete look-up named one of the three labs that held it.

## Cause

The search applies two modifications. pepXML gives the residue's whole mass, which Unimod knows as one, and a table gives the two.

## Fix

By the corrected rules the pair gets the one name (`peptide/merged.rs`). A look-up is read by those rules too, and so would no longer find the old deposits that have the pair.
Therefore a lab counts the peptide under both names.

## Tests

`a_first_cysteines_two_modifications_stay_two` in `original_rules.rs` gives both readings. `a_lookup_counts_a_peptide_under_its_former_name_too` is in `custody/old_deposits.rs`.
`checks/probes/readers/pyro_carbamidomethyl_has_two_names.py` is the first case.

## Cost

A look-up of such a peptide takes a lab twice as long. An old deposit keeps its name, so a search of distinct peptides can show it beside the new one.
