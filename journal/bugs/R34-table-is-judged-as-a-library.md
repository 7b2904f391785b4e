# R34: Sound tables were refused, or lost shared targets

Found by an independent tester of the readers' fixes. It came from [the fix of U47](U47-decoys-of-a-tables-protein-column-are-saved.md), and was never released.

## How it showed

The protein `P03366` with the name `Reverse_transcriptase` refused a table. So did `DECOY_P1;P2` beside a leading protein `DECOY_P1`. And `DECOY_123;456` was dropped as a decoy.

## Cause

A target was judged again by the rule of libraries. That takes a number for SpectraST's count, and excuses a plain name beside only two of the columns.

## Fix

A column of accessions that has both a marked decoy and a target, by the tables' own rule, makes the row a target. A plain name is no mark unless some column of accessions has one, or it is the accession behind a mark.

## Tests

`a_second_column_of_proteins_takes_no_target_away`, and the probe `table_with_a_rev_protein_is_refused`.

## Cost

None is known. Where two columns do contradict each other, the error still gives a line of the spectra's file, and not of the table.
