# US2: A sample is `detected` for the wrong strain, on another sample's peptides

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** The FASTA file has strains A and B, which share three held peptides. Labs also hold two of A's own. Sample a has A, and sample b has B. Run `identify a.mgf b.mgf --fasta --background`.
- **Expected.** b is `detected` for `strainA;strainB`, as it is when searched alone. No spectrum of b tells them apart.
- **Got.** `b.mgf strainA detected two_peptides`, with `unique_peptides` 3, and `b.mgf strainB candidate no_unique_peptide`. The heat map shows the same, and nothing warns. So one case of a known strain gives that strain to every case of its relative.
- **Breaks.** studies.md: `detected` means "Report it", and `two_peptides` "It has two unique peptides". Strain B has all three, and has rows of its own in the same table.
- **Cause.** The groups are made for the whole study. `Presence::judge` in `crates/identify/src/presence.rs` counts a peptide as unique if one *leader* has it, and never asks whether this file has a peptide that parts the leader from its subsets.

## Fix

Each file's groups are inferred from its own confident peptides, and any protein that has all of a group's unique peptides is a member. The rule of two peptides looks only at the file's own decoys. [The decision](../a-samples-own-evidence.md) has the options and the measurements.

## Tests

- [`strain_is_detected_by_another_samples_peptides`](../../checks/probes/identification/strain_is_detected_by_another_samples_peptides.py)
- `another_sample_changes_no_verdict` in `crates/identify/tests/presence.rs`
- `a_strain_is_named_only_by_a_peptide_of_that_sample` in `crates/identify/tests/presence.rs`
- `a_peptide_that_another_group_explains_tells_no_strains_apart` in `crates/identify/tests/presence.rs`

## Cost

A file whose own group is not one of the study's has one more row, which the other files lack.
