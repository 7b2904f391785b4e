# JN20: A filtered run hides a correction in its middle, and `follow` prints a match that a rival rules out

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** `search`, `lookup --fasta` and Python do not call a run uneven if a context is corrected while it runs. `follow` forgets a rival whose best lab withdraws it while its other lab is down.

## Cause

They ask for no marks of contexts, and `follow` keeps one lab for each peptide.

## As the tester of suspected losses staged it

- **A filtered run hides a correction.** A deposit is corrected during `search --where`. 200 of 600 spectra have their hit, and the run is `complete` with no `uneven_coverage`. Python's `search` raises no warning either (PY-2, CLIENT-6). A withdrawal at the same moment is reported. Fix: use `crates/client/src/corrections.rs` in every run with `where`. Probe: `filtered_search_hides_a_correction.py`, also with `python`.
- **`follow` prints a match that a rival rules out** (FOLLOW-1, GEN-1). Two labs hold the rival. One withdraws it while the other is down. Fix: after a withdrawal, keep that peptide as a rival until every lab that was covered then has answered again. Probe: `follow_forgets_a_rival_that_two_labs_hold.py`

## Fix

`search`, `seen`, `lookup --fasta`, their Python methods, and the page's sightings and look-up of proteins ask for the filter's marks before and after, and are uneven if those differ. `follow` keeps a hit that is gone as a rival until every lab that was searched with it has answered again.

## Tests

- [`filtered_search_hides_a_correction`](../../checks/probes/clients/filtered_search_hides_a_correction.py)
- [`follow_forgets_a_rival_that_two_labs_hold`](../../checks/probes/clients/follow_forgets_a_rival_that_two_labs_hold.py)

## Cost

A filtered run makes two or three more requests, each of one spectrum of the budget, and each waits for a stalled lab. `follow` prints a match that a withdrawn rival ruled out only once those labs are back.
