# US2: A sample is `detected` for the wrong strain, on another sample's peptides

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** The FASTA file has strains A and B, which share three held peptides. Labs also hold two of A's own. Sample a has A, and sample b has B. Run `identify a.mgf b.mgf --fasta --background`.
- **Expected.** b is `detected` for `strainA;strainB`, as it is when searched alone. No spectrum of b tells them apart.
- **Got.** `b.mgf strainA detected two_peptides`, with `unique_peptides` 3, and `b.mgf strainB candidate no_unique_peptide`. The heat map shows the same, and nothing warns. So one case of a known strain gives that strain to every case of its relative.
- **Breaks.** studies.md: `detected` means "Report it", and `two_peptides` "It has two unique peptides". Strain B has all three, and has rows of its own in the same table.
- **Cause.** The groups are made for the whole study. `Presence::judge` in `crates/identify/src/presence.rs` counts a peptide as unique if one *leader* has it, and never asks whether this file has a peptide that parts the leader from its subsets.

## Tests

[`strain_is_detected_by_another_samples_peptides`](../../checks/probes/identification/strain_is_detected_by_another_samples_peptides.py) is expected to fail.
