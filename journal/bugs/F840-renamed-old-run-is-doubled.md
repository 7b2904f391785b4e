# F840: a renamed run of 0.2.0 is doubled if its first 64 entries are all left out now

Found by upgrading folders that 0.2.0 wrote.

## How it shows

Release 0.2.0 deposited a run of 800 matches, of which the first 70 lack their b and y ions. After the upgrade, the same files under another name became a second deposit, without a question.
Under their old name they are asked about, so it takes both a new name, or `--new`, and 64 entries in a row that today's readers leave out.

## Cause

The lab looked for a run's spectra among the first 64 entries of each old deposit. Entries that lack their ions come in stretches, as at the start of a gradient, so one stretch was a poor sample.

## Fix

The sample now comes from all over the deposit: 32 evenly spaced entries from each of four evenly spaced blocks, with the first and the last among them. That is at most four blocks for each old deposit, once for each start.

It is still a sample. A renamed run is doubled if today's readers leave out every entry of it, which in practice means nearly the whole old deposit. A run in which half of the rows lack their ions is refused anyway.
The exact cure is for the command to send hashes of the spectra that it leaves out too. It needs a new part of the upload, and was not built. Reading whole logs takes minutes at a large lab.

## Tests

`a_renamed_run_is_known_although_its_first_entries_are_now_left_out` in `cli/tests/custody/rewritten.rs` was its finder's expected failure, and passes unchanged.

## Tried by somebody else

By reading only, and no fault was found. Files of no, one and many blocks give valid places, and each frame is checked under its own place. A file that cannot be sampled makes its deposit a `possible` one, so the curator is asked.
The first and the last entry are always in the sample, so a run that was cut short or continued is still known. The limit that is named above remains.
