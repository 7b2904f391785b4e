# F537: where q-values were estimated, a merged MGF lost all but one spectrum of each scan number

Found by a tester of the clients.

## How it showed

A pepXML with probabilities had `runA.1017.1017.2` and `runB.1017.1017.2`. Only the better was deposited, and the other counted as not identified
(`checks/probes/clients/estimate_drops_spectra_of_one_scan_number.py`).

## Cause

The matches of one spectrum compete before the estimate, and the losers get no q-value. A spectrum was known there by its scan number alone.

## Fix

Rows compete only if their titles name the same run, and their precursors lie within 3.1 m/z (`number_spectra` in `identifications/confidence.rs`). The search for a row's spectrum
goes by the same two signs. The rule is in the corrected rulebook only.

## Tests

`the_spectra_of_one_scan_number_each_get_an_estimate` in `formats/tests/formats/table_rows.rs`.

## Cost

A chimeric spectrum's first-ranked match of another precursor is now a problem, as it is where the file states its q-values. It was dropped in silence if it had the worse score.
Rows that differ in neither sign are one spectrum's, as far as their table tells.

See [F640](F640-chimeric-match-refuses-the-table.md), which has since been fixed.
