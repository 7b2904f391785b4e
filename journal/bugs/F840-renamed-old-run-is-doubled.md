# F840: a renamed run of 0.2.0 is doubled if its first 64 entries are all left out now

Found by upgrading folders that 0.2.0 wrote. It is open.

## How it shows

Release 0.2.0 deposited a run of 800 matches, of which the first 70 lack their b and y ions. After the upgrade, the same files under another name became a second deposit, without a question.
Under their old name they are asked about, so it takes both a new name, or `--new`, and 64 entries in a row that today's readers leave out.

## Cause

The lab looks for a run's spectra among the first 64 entries of each old deposit. It takes a sample without a match as proof of another run, and that is no proof.

## Fix

None has been tried. A larger sample only makes it rarer, and reading whole logs takes minutes at a large lab.
The sound cure is for the command to send hashes of the spectra that it leaves out too, since the old entries are among those. Until then, withdraw the old deposit by hand.

## Tests

`a_renamed_run_is_known_although_its_first_entries_are_now_left_out` in `cli/tests/custody/rewritten.rs` is expected to fail. A cure in the command needs a scene whose run has the spectra that are left out.
