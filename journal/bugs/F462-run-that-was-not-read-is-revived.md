# F462: `lab watch` revived a withdrawn run whose renamed file it had not read

Found by a tester of the clients' fixes.

## How it showed

A withdrawn run was renamed, and got another format, which was deposited. Its own file could not be read just then, or it had waited without a table
and was deleted after the conversion. Without the withdrawal, the latter made a second deposit (`checks/probes/watch/watch_revives_run_that_it_did_not_read.py`).

## Cause

Only a file that was read links a new name to an old run. A run did not wait for an unreadable file of its name, and a lone run without a table was never read.

## Fix

Every run that is left is read (`watch/copies.rs`), and a run waits while another of its formats cannot be (`watch/pairing.rs`).
A file that has the deposited table is a copy if it has shared any name with the deposited file, and not only the name of the deposit.

The probe's scene `late` is [F480](F480-late-copy-taken-for-a-new-run.md).

## Tests

`a_renamed_run_that_waited_alone_is_known_in_the_format_that_replaces_it` in `operating/watched_folder.rs`, and
`a_run_waits_until_its_other_formats_can_be_read` in `watch/pairing.rs`.

## Cost

- Each run that waits for its table is read once after each start, and has an entry in the state's file. Many such runs delay the others.
- An unreadable file holds back the run of its name until it is mended or removed. It is named, with the reason.
- The name under which a withdrawn run had only waited is now known too. A new run that still has that name when its table comes is left.
