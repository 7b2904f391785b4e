# U76: An SDRF's country `NA` was taken for a blank in silence

An independent tester of clients and files suspected it, and a test confirmed it.

## How it showed

A pool of samples from `ZA` and `NA`, the code of Namibia, was published as South Africa's alone. A run of `NA` got no country and no warning (CTX-6).

## Cause

R writes `NA` for a blank, so every table's reader takes it for one.

## Fix

To read it as Namibia would give that country to every gap in a sheet from R. So the deposit gets no country, and a warning, unless its other rows write their countries out, which shows that the sheet does not use codes.

## Tests

`na_among_codes_of_countries_may_be_namibia`, and the probe `sdrf_takes_namibia_for_a_blank`.

## Cost

A pool in a sheet from R that has codes and gaps needs `--country`.
