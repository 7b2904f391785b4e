# U72: A PIN's matches are dropped in silence if their SpecIds are titles that end in three numbers

An independent tester of clients and files found it. It is open, and no fix has been tried.

**Promise.** FILE-8, FILE-10: a PIN needs no editing, and a match finds its spectrum by its exact title.

**How it shows.** The MGF's titles are `HeLa_200_2_1` to `HeLa_200_2_4` (sample, amount, replicate, counter), and the PIN has them as `SpecId`, with the right `ScanNr`. The command says "1 spectra are identified and 3 are not" and exits 0 with no warning. The control has hyphens in the titles, and saves all four.

**Cause.** `crates/formats/src/identifications/tsv.rs:187` takes the id's last number for a rank, although the id is a spectrum's exact title and its supposed scan (200) contradicts `ScanNr`.

**How often, and 0.3.0.** 64973b3e exits 1 and 1 in two runs; with control 0; 0.3.0 exits 1. (1 = the bug shows.)

## Tests

The probe `pin_takes_a_titles_number_for_a_rank` is expected to fail, and its control to pass.
