# L6: `deposit` of a library ignored `--max-q` and `--column`

Found by an independent tester of clients.

## How it showed

`deposit library.tsv --max-q 0.001 --column decoy=Reverse` published all 30 entries, with 10 decoys and 10 at a q-value of 0.04. It exited with 0, and did not warn.

## Cause

A library is sent as it is, and these flags are read only with a table of identifications. `--max-q` had a default, so nothing could tell that it was given.

## Fix

Without `--identifications`, `deposit` refuses `--max-q`, `--column` and `--protein-separator` before it sends anything. `--prefiltered` and `--skip-ion-check` pass, since they ask for what a library gets anyway.

A `requires` of clap would not do, because `lab watch` shares the flags. Its folder may hold runs and libraries, so it goes on depositing both, and warns for each library that the flags do not apply to it.

## Cost

A script that passes these flags with a library must leave them out.

## Tests

`a_library_is_not_deposited_with_the_flags_of_a_run` in `crates/cli/tests/operating/obeyed_flags.rs`. The probe is `deposit_ignores_a_librarys_flags.py`.
