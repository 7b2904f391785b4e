# L14: One protein's name made a search without decoys pass whole

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

With a protein called `Reverse_transcriptase` or `HXB2_Rev`, a search by Comet without decoys was saved with 995 spectra "at a q-value of 0.01". With real decoys, 675 pass.

## Cause

Any one decoy made the file a target-decoy search, and a name is enough to make a decoy.

## Fix

Where no column, declared prefix or unmistakable name marks any decoy, the scores must bear the names out. Decoys win about half of a search's worst matches, and we ask for a fifth of the worst tenth, of at least 20. That holds for tables, pepXML and mzIdentML. Asking it of every file would refuse sound ones that were cut at a score.

## Tests

The probe `one_protein_name_passes_a_search_without_decoys` fails without the fix. The crate's test is `one_name_does_not_make_a_search_one_with_decoys`.

## Cost

A file that was cut at a score, has no q-values, and has only decoys like `rev_P1` may now be refused. A tiny database in which such a target wins a fifth of the chance matches still passes.
