# US4, CL4: `--merge --background` leaves the host's peptide a confident variant

Found in 0.5.0 by a trial as a new user (US4), and by the tester of the clients (CL4).

## US4, from a trial as a new user

- **Steps.** Run `identify swab.mgf --variants --fasta virus.fasta -o part`, and then `identify --merge part --fasta virus.fasta --background host.fasta`. The swab has a host's peptide that is one residue from the virus's.
  studies.md invites this: "give `--fasta` and `--background` to one run and to the merge".
- **Expected.** The row is not confident, as in one run with the background. Or the merge says that its variants were judged with other proteins.
- **Got.** `confident true`, `D5->W`, of the virus, with an empty `fasta_peptide` and no warning. The summary says that the background was used.
- **Breaks.** studies.md: a merge "writes what one run of all their files would have written".
- **Cause.** `add_variants` in `crates/client/src/identification/merging.rs` copies each part's rows, whatever proteins they were judged with.

## CL4, as the tester of the clients saw it

- **Promise.** studies.md: a merge "writes what one run of all their files would have written", and runs that differ in `--fasta` or `--background` merge if "you give it the ones that you want". variants.md: with `--background`, a host's peptide is no confident variant.
- **It takes** plain use: runs with `--variants --fasta`, and a merge that is given a `--background` (or a `--fasta`) which some run lacked. The guide itself advises giving the background "to one run and to the merge".
- **What happens.** `variants.tsv` calls 20 of 20 host peptides confident variants of the pathogen, where the joint run has 0. The merge exits with 0 and no warning, `summary.json` names the background, and the command says that it was applied.
- **Cause.** `Identification::add_variants` in `crates/client/src/identification/merging.rs` copies each run's variants as they were judged. It looks only at whether every run had `--variants`, and not at `Reference::hashes`.
- **Probe.** `merge_keeps_variants_of_another_background.py`

## Fix

The proteins choose which shifts are searched, so a merge cannot judge a variant again. It keeps the variants only if every run had the merge's FASTA file and background. Otherwise it leaves them out, and names the runs.

## Tests

- [`merge_ignores_the_background_for_variants`](../../checks/probes/identification/merge_ignores_the_background_for_variants.py)
- [`merge_keeps_variants_of_another_background`](../../checks/probes/identification/merge_keeps_variants_of_another_background.py)

## Cost

Such runs must be searched again for their variants.
