# Z1: `--replace` withdraws another run of the same file

Found by an independent tester of replacements. It came from the fix of [S7](S7-replace-replaces-nothing.md), and no release has it.

## How it shows

A file has two runs. After `deposit --run A`, the command `deposit --run B --replace` withdraws A with no question, although the deposits share no spectrum.

## Cause

0.3.0 took a name and shared spectra for the same run only with a deposit of 0.2.0, which has no digest of its sources. S7's fix applied that to every deposit. The spectra of the whole source file count, and not only those that are sent.

## Fix

A bare `--replace` of unknown files withdraws only what 0.3.0 would: the upload is a converted run, and the deposit is of 0.2.0 or earlier. Any other match is a question, which `--replace=N` or `--beside N` answers.
We rejected a threshold of shared spectra, since two searches of one run can share all of them and both be wanted.

## Tests

`a_namesake_with_shared_spectra_needs_its_number_unless_it_may_be_an_old_conversion` in `lab/machine/verdict/tests.rs` failed without the fix. The probe is `replace_withdraws_another_search_of_the_file`.

## Cost

A corrected table needs the deposit's number. A script that always gives `--replace` is asked about overlapping files, which 0.3.0 saved side by side.
