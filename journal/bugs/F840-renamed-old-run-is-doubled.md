# F840: a renamed run of 0.2.0 is doubled if its first 64 entries are all left out now

Found by upgrading folders that 0.2.0 wrote.

## How it shows

Release 0.2.0 deposited a run of 800 matches, of which the first 70 lack their b and y ions. After the upgrade, the same files under another name became a second deposit, without a question.
Under their old name they are asked about, so it takes both a new name, or `--new`, and 64 entries in a row that today's readers leave out.

## Cause

The lab looked for a run's spectra among the first 64 entries of each old deposit. Entries that lack their ions come in stretches, as at the start of a gradient, so one stretch was a poor sample.

## Fix

The sample now comes from all over the deposit: 32 evenly spaced entries from each of four evenly spaced blocks, with the first and the last among them. That is at most four blocks for each old deposit, once for each start.

That left a run doubled if today's readers left out every sampled entry. So the command now sends hashes of all the run's spectra before the file, and the lab looks for its sample among those.
Every entry of an old deposit of this run is one of the run's spectra, so it no longer matters which entries are sampled, or which rows pass. [The entry](../copies-by-their-spectra.md) has the options.

## Tests

`a_renamed_run_is_known_although_its_first_entries_are_now_left_out` in `cli/tests/custody/rewritten.rs` was its finder's expected failure, and passes unchanged.
`a_renamed_run_is_known_although_all_its_old_entries_are_now_left_out` beside it shows the rest.

## Tried by somebody else

By reading only, and no fault was found. Files of no, one and many blocks give valid places, and each frame is checked under its own place. A file that cannot be sampled makes its deposit a `possible` one, so the curator is asked.
The first and the last entry are always in the sample, so a run that was cut short or continued is still known. That reading came before the hashes.
