# F533: `follow` printed a match again when its spectrum had no title and moved in the file

Found by a tester of the clients.

## How it showed

A spectrum was put before others that had no `TITLE`, and their old matches were printed again (`checks/probes/clients/follow_repeats_matches_of_untitled_spectra.py`).

## Cause

A match was remembered by a digest of its spectrum, which included the made-up id `index=N`.

## Fix

Such an id is left out of the digest. The digests in an older state are still recognised, so long as their spectra have not moved.

## Tests

`a_spectrum_without_a_title_is_known_in_another_place_of_the_file` in `federation/follow.rs`.

## Cost

Two spectra without titles that are the same in every number count as one.
