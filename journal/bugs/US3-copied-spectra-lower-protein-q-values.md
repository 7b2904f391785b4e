# US3: Copied spectra lower the protein q-values, and turn candidates into `detected`

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Take the run `mm_f1r1` of `federation/queries-ions-only.mgf.gz`, and a second file with its spectra 111 to 332, as an export of a time window has. Give both to `identify --fasta`, with the federation's peptides joined by twelves into proteins.
- **Expected.** A refusal, or the first file's rows unchanged.
- **Got.** Alone, the run has 23 `detected` and 127 `weak` candidates, at q = 0.0126. Beside its own part it has **150** `detected` at q = 0.0098, and the part is a second sample with 99. Nothing mentions copies, and the warning that the groups are too few is gone.
- **Breaks.** identifying.md: "Any other exact copy of a spectrum keeps its row in `psms.tsv`, but counts only once towards the q-values."
- **Cause.** `refuse_copies` in `crates/client/src/identification/copies.rs` compares only the first 200 spectra. `Presence::judge` names each claim by its file, so `Copies` never knows one for a copy.

## Tests

[`copied_spectra_lower_protein_q_values`](../../checks/probes/identification/copied_spectra_lower_protein_q_values.py) is expected to fail.
