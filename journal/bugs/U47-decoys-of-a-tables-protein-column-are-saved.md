# U47: A table's decoys were saved if its proteins had another heading

An independent tester of the clients found it. 0.3.0 has it too.

## How it showed

Three passing rows had `DECOY_P1` under `protein_accession`, `accessions`, `Protein Name`, `Protein Group` or `UniprotId`. They were saved as targets, with no warning.

## Cause

Tables knew fewer names for that column than libraries, and read only one such column.

## Fix

Tables now ask the libraries' list of names, and judge all those columns by the libraries' rule. A column that the engine's dialect or `--column` names still decides alone.

## Tests

The probe `decoys_of_a_tables_protein_column_are_saved` fails without the fix.

## Cost

A row is faulty if one column has only decoys, and another an unrelated target.
