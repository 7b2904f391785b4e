# R1: Decoys of predicted libraries were saved as targets

It was found by an independent tester of files.

## How it showed

An entry whose only protein was `REV__sp|…` was saved from a table of fragments, an MSP file and a dlib, and the receipt counted no decoy.

## Cause

Each format had its own short list of fields, a table read only one of them, and databases read no accession. Libraries also knew fewer marks than tables of matches.

## Fix

`protein_fields.rs` knows the fields for all text formats, dlib and blib read their accessions, and `is_decoy_protein` judges them all. If two fields disagree, the entry is faulty, and the message names both.
A column of bare accessions that were cut from the decoys' names does not disagree. The wider rule would have dropped `Decoy receptor 3` and `HIV1_Rev`, so it excepted those. The second exception was [a mistake](J1-decoys-and-targets-are-confused.md).
[A deposit of 0.3.0 stays restorable](../readers-between-levels.md).

## Tests

`predicted_libraries.rs`, the last test of `custody/old_deposits.rs`, and three cases. It is staged by `run_cases.py`.

## Cost

Old deposits keep their decoys until they are replaced.
