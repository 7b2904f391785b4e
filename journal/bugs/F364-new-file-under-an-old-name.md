# F364: `lab watch` passed over a new file under an old run's name in silence

Found by a tester of the clients.

## How it showed

`qc.mgf` was deposited with its table, and the folder was cleared. A new `qc.mgf` with its own peptides was then neither deposited nor named
(`checks/probes/watch/watch_passes_over_a_new_file_in_silence.py`).

## Cause

A run whose table has gone counts as done, since Sage writes each table over the last one. That rule compared only the file's path.

## Fix

It holds only while the file is unchanged. Any other file of that name is judged like a new one.

## Tests

`a_new_file_is_deposited_under_the_name_of_a_run_whose_table_is_gone` in `operating/watched_folder.rs`.

## Cost

A run that is only touched after its table has gone is named once more. It is not deposited again.
