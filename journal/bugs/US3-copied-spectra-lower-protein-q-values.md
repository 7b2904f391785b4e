# US3: Copied spectra lower the protein q-values, and turn candidates into `detected`

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Take the run `mm_f1r1` of `federation/queries-ions-only.mgf.gz`, and a second file with its spectra 111 to 332, as an export of a time window has. Give both to `identify --fasta`, with the federation's peptides joined by twelves into proteins.
- **Expected.** A refusal, or the first file's rows unchanged.
- **Got.** Alone, the run has 23 `detected` and 127 `weak` candidates, at q = 0.0126. Beside its own part it has **150** `detected` at q = 0.0098, and the part is a second sample with 99. Nothing mentions copies, and the warning that the groups are too few is gone.
- **Breaks.** identifying.md: "Any other exact copy of a spectrum keeps its row in `psms.tsv`, but counts only once towards the q-values."
- **Cause.** `refuse_copies` in `crates/client/src/identification/copies.rs` compares only the first 200 spectra. `Presence::judge` names each claim by its file, so `Copies` never knows one for a copy.

## Fix

A claim knows its spectra by their peptides and margins, as the q-values of spectra do. Of the claims that share one, only the best is counted, and so it is with the peptides that stand for near-isomers. The column `spectra` leaves copies out.

## Tests

- [`copied_spectra_lower_protein_q_values`](../../checks/probes/identification/copied_spectra_lower_protein_q_values.py)
- `a_copy_changes_not_even_a_q_value` in `crates/identify/tests/presence.rs`
- `a_part_of_a_run_adds_no_claim_to_the_count` in `crates/identify/tests/presence.rs`

## Cost

None. The copy keeps its rows.
