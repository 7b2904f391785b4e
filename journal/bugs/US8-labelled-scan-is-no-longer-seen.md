# US8: A scan is no longer seen once it has its label

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Deposit `hek293_velos_2` whole, with the Comet recipe of archives.md, whose default is `isotope_error = 3`. Ask `seen` for its spectrum `hek293_velos_2.97`.
- **Expected.** The lab, with that very scan. A run without labels gives that.
- **Got.** "no covered lab has seen it", and `Complete`. Only `--isotope-errors 3` finds it, which a guarded lab does not take. `lab entry` gives 673.5718 as its "precursor m/z", where the instrument had 674.3141.
- **Breaks.** sightings.md: "Sightings list every lab that has a spectrum like yours."
- **Cause.** A labelled entry is saved with its peptide's m/z in place of the measured one. A deposit takes up to 4 Da between them, and sightings try two isotope steps.

## Tests

[`labelled_scan_is_no_longer_seen`](../../checks/probes/clients/labelled_scan_is_no_longer_seen.py) is expected to fail.
