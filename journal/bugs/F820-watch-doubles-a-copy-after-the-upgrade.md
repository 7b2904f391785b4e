# F820: `lab watch` doubled a converted copy of a run that 0.2.0 had deposited

Found by a tester who did not write [the watcher's rule](../watcher-asks.md). No release had it.

## How it showed

Release 0.2.0 watched a folder with real runs. After the upgrade, copies of three of them came under new names, with their peaks rounded to three decimals. All three were deposited again, unasked.
That included one whose original was still in the folder, because the copy's name sorted first. Release 0.2.0 left all three.

## Cause

The new rule knew a renamed copy only by its peptides. An old state has no such marks, and its fingerprints of peaks were dropped. The lab compares old deposits by their exact peaks, which rounding changes.
A copy with a much different search result could pass in the same way without any upgrade. The tests of such copies withdrew another deposit, after which every file is held, so they could not notice.

## Fix

The fingerprint is a mark again, with the same hashes, and old ones are kept. Files whose fingerprints overlap are linked. The rule itself is unchanged.

Single hashes as marks were rejected by calculation: with 1,000 runs of 50,000 spectra, a third of the new runs would share one of 32 hashes by chance.

## Tests

`a_converted_copy_of_a_live_run_is_held_whatever_its_search_has_found` and `a_file_of_version_4_still_knows_its_sources_neighbours_and_uploads`.
In the real scene, the three copies and a copy of a library are now held, and three new runs, two of them replicates, pass unasked.

## Cost

Each file is read once more, and takes 1.4 KB more of the state. A library of which an eighth is in another file is held.

Tried by somebody who did not write it: an MSP library and two packed MGF files passed unasked, and half of one of them under a new name was held.
For a small file, one shared hash is already an eighth of those that can be compared. With random hashes and 1,000 earlier runs of 50,000 spectra, 1.2%, 3.0% and 3.6% of new files with 300, 1,000 and 3,000 spectra
overlapped one by chance, and none with 10,000 or more (1,000 trials each). That costs a needless question. Release 0.2.0 had the same threshold.
