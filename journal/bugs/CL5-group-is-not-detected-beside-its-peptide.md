# CL5: `samples.tsv` says `not_detected` of a group whose specific peptide is identified in that file

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** studies.md: `not_detected` means "No specific peptide has a confident match". Such a file is a `candidate`.
- **It takes** plain use: a group of several proteins, such as two strains, and a file whose peptide is in another member than the first. With the real queries and a made-up FASTA file of 12,000 overlapping proteins, 17 of 4,329 rows said `not_detected` beside a confident specific peptide. The five that were looked at were of this kind.
- **What happens.** `psms.tsv` has the peptide as `identified` for STRAIN_B, and the file's row for `STRAIN_A;STRAIN_B` has `not_detected`, 0 peptides and 0 spectra. The mirror case for STRAIN_A gives `candidate`. STRAIN_B has no row of its own, so the table's only word on it is that it is absent.
- **Cause.** `Study::cell` in `crates/client/src/identification/samples.rs` reads only the claim of `places[0]`, while `Presence::judge` (`crates/identify/src/presence.rs`) files a peptide under each protein that has it. `is_searchable` does use all members.
- **Probe.** `group_is_not_detected_beside_its_peptide.py`

## Fix

A row's peptides and spectra are counted over all its proteins.

## Tests

- [`group_is_not_detected_beside_its_peptide`](../../checks/probes/identification/group_is_not_detected_beside_its_peptide.py)

## Cost

None.
