# K28: Deposits that an earlier release misread stay wrong, and their lab is called well

Found by the developer who [rewrote the readers of tables](../dialects.md). It is open.

## How it shows

Release 0.2.0 saved a match at the precursor that the instrument had picked. Of 1,027 real matches, a search at the peptide's own m/z missed 238. Some tables also gave wrong peptides, and some libraries their decoys.
After an upgrade those entries stay, the answers are `complete`, and `status` and `lab doctor` call the lab well. Only `lab deposits` marks such a deposit, and the changelog asks for `--replace`.

## Cause

A number never changes its entries, and a lab does not keep the run and the table that they came from. So only the curator can mend them. No finding of a lab's health counts the deposits of an earlier revision.

## Leads

`--replace` changes nothing if the files are read as before. A finding must end then too, or it would stay for good.
What 0.3.0 misread cannot be named until [the readers' revision is raised](../readers-between-levels.md).

## Tests

`misread_deposit_passes_for_sound.py`, which needs the binary of 0.2.0.
