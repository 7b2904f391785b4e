# U112: A withdrawn run of a merged file came back if `--run` was spelt otherwise

An independent tester of the fix of [U91](U91-runs-of-a-merged-file-count-as-one.md) found it. That fix caused it, and it was never in a release.

## How it showed

Run x was saved with `--run x`, and withdrawn. With a grown table it was published unasked, if the flag was `--run plate1/x.raw`, or was left out.

## Cause

The flag was hashed into the origin as it was spelt, and only if it was given.

## Fix

The run is taken from the titles of the spectra that are written (`cli/depositor/sources.rs`).

## Cost

See [U91](U91-runs-of-a-merged-file-count-as-one.md).

## Tests

`the_titles_of_the_written_spectra_say_which_run_is_sent`, and the probe `spelling_of_a_run_revives_it`.
