# R17: An MGF's `CHARGE` overruled the charge in `PEPMASS`

An independent tester of files found it. With `PEPMASS=582.3 9000 2+` and `CHARGE=3+`, the spectrum was searched as 3+, and found nothing.

## Cause and fix

`formats/src/mgf.rs` took the charge in `PEPMASS` only as a fallback. Two charges that differ now mean an unknown one, as they do elsewhere.

## Tests

`two_charges_in_an_mgf_mean_an_unknown_one`, and the case `mgf-charge-in-pepmass-loses`. The entry `e9` of `testdata/odd-files` had pinned the mistake.

## Cost

Such a spectrum is searched at every charge, but can be neither identified nor deposited until its file gives it one.
