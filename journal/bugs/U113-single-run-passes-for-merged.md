# U113: A file of one run passed for merged, and came back with `--run`

An independent tester of the fix of [U91](U91-runs-of-a-merged-file-count-as-one.md) found it. That fix caused it, and it was never in a release.

## How it showed

A file had titles such as `Spectrum 17 scan=17`. It was withdrawn, and published unasked once `--run` was added.

## Cause

Each such title seems to name another run, so the flag was hashed into the origin.

## Fix

The origin is split only if the written spectra all name one run, and the file has another (`cli/depositor/sources.rs`).

## Cost

With such titles, a table that identifies a single spectrum still gets an origin of its own.

## Tests

`the_titles_of_the_written_spectra_say_which_run_is_sent`, and the probe `single_run_passes_for_merged`.
