# F1020: `--preset massive-kb` saved a hidden carbamyl as an acetyl

It was never released.

## How it shows

An entry with an oxidised first methionine, whose precursor has the very mass of `[Carbamyl]-M[Oxidation]VNELTEFAR`, was saved as `[Acetyl]-M[Oxidation]VNELTEFAR`, without a word.

## Cause

The preset took the first tag that fitted within 0.05 Da, isotope steps aside. An acetyl with one 13C is 0.008 Da from a carbamyl, and the acetyl came first in the list.

## Fix

A tag is added only if, among those that fit, it needs the fewest isotope steps and also leaves the least error. Otherwise the entry is faulty.
Either test alone would mislabel: the first an acetyl whose second isotope peak was chosen, and the second an acetyl that was measured 0.005 Da too light.

## Tests

`massive_kbs_hidden_carbamyl_is_not_taken_for_an_acetyl_and_an_isotope` in `formats/tests/formats/public_libraries.rs`.
