# K28: Deposits that an earlier release misread stay wrong, and their lab is called well

Found by the developer who [rewrote the readers of tables](../dialects.md).

## How it shows

Release 0.2.0 saved a match at the precursor that the instrument had picked. Of 1,027 real matches, a search at the peptide's own m/z missed 238. Some tables also gave wrong peptides, and some libraries their decoys.
After an upgrade those entries stay, the answers are `complete`, and `status` and `lab doctor` call the lab well. Only `lab deposits` marks such a deposit, and the changelog asks for `--replace`.

## Cause

A number never changes its entries, and a lab does not keep the run and the table that they came from. So only the curator can mend them. No finding of a lab's health counts the deposits of an earlier revision.

## Fix

The readers have [revision 4](../readers-between-levels.md#raising-the-revision-after-all), so the deposits of 0.3.0 count as earlier ones too.
Each node of a lab warns of its live deposits of an earlier revision, and `status` and `lab doctor` print that. It is a warning and no finding, since most such deposits are sound, and a finding would make every upgraded mesh unhealthy.
`--replace` changes nothing if the files are read as before. The node then notes the deposit in its file `read-alike`, so that the warning ends. The warning needs no level, since reports had a field for it.

## Tests

`the_warning_names_a_deposit_until_it_has_been_read_alike`, and `misread_deposit_passes_for_sound.py`, which needs the binary of 0.2.0. `warning_about_030_ends_with_replace.py` needs that of 0.3.0.

## Cost

The entries stay wrong until their curator sends the files again. A sound file must be sent to each of a lab's nodes to end its warning there. Each report walks the ledger once, which we did not measure.
