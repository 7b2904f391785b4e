# R3, X2: An SDRF's town was published, or its country became another

It was found by an independent tester of files, and one of hostile input.

## How it showed

`Kisumu, Kenya` became the country `Kisumu`, which every researcher saw. `Congo, Democratic Republic of the` became the other Congo.

## Cause

The reader took whatever stood before the first comma or colon, and under `country` it did not check that.

## Fix

`context/place.rs` lets nothing out but a known country. It tries the whole cell, or what stands before a colon, and then each part. The parts must name exactly one country. Beside a town, a code such as `MA` and a name such as `Georgia` do not count.
Otherwise the field is left out with a warning, and so it is if two columns disagree. A spelling that 0.3.0 does not know is sent as its code, so older labs find it too.

A town that has a country's name, with no country beside it, still passed for that country, as in `Lebanon, NH`. That became [R25](J3-sdrf-gives-a-wrong-context.md).

## Tests

Those in `context/src/place.rs`, and four cases. It is staged by `run_cases.py` and `sdrf_gives_a_town_or_another_country.py`.

## Cost

An unclear place needs `--country`.

Of 314 published SDRF files, each read with `--whole-sdrf`, 313 give the same outcome as in 0.3.0. The other gains the term that R8 dropped.
