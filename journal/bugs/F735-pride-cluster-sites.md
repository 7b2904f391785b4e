# F735: PRIDE Cluster's MSP was refused, or had modifications on the wrong sites

## How it showed

PRIDE Cluster's library of the fruit fly (in HUPO-PSI's mzSpecLib repository) has 51,091 entries, and 0.2.0 found 664 of them faulty, most with "this file counts both ways".

## Cause

Its writer (spectra-cluster's clustering-file-converter) counts from 0. It puts `^` for the letter at the N-terminus, and `$` both at the last residue and beyond it. We knew neither mark, so `0,^`
fitted only if one counted from 1. One such entry then misled the reader about its neighbours.

## Fix

`^` and `$` are read as that writer means them, and `ClusterId` shows how the entry counts. We then deposited the 10,256 modified entries, and compared each peptide with one built by a separate script.
That showed three more faults, which the marks alone did not mend:

- A label that a submitter had put beyond a last K landed on the C-terminus, where it cannot be. It now goes to the residue.
- `0,Y,iTRAQ4plex` stayed on the tyrosine, because Unimod allows it there. The reagent takes a free N-terminus first.
- The writer names modifications by mass, so `Pyro-glu` on a first C is a loss of ammonia.

29 entries are still faulty, and rightly so: the file lacks a modification that their precursors have. A dozen rare names of that writer, such as `SUMO_1`, are not Unimod's. They are kept as written, with a warning.

## Tests

`formats/tests/formats/pride_cluster.rs`.
