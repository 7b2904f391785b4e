# W4, U16, U19: A look-up said that nobody holds a protein, hid a missing lab, or ignored its background

Found by independent testers of the page (W4) and of clients.

| Id | How it shows | Cause |
|---|---|---|
| W4 | Actin's 375 residues are pasted on one line. The page says "Complete: it is at 0 of the 6 labs covered". With a `>` line, four labs hold parts of it | `web/lookup-form.js` gives its hint about FASTA only for several lines |
| U16 | The only lab that holds a peptide with an unknown modification is down. `lookup` prints no coverage, says that the peptide may be misspelt, and exits with 1 | `cli/src/commands/lookup.rs` counts a missing lab only with `--require-complete` |
| U19 | `lookup PEPTIDE --background FILE` exits with 0, and does not mark a peptide that the background has. The file need not exist. `follow SPECTRA --background FILE` does the same | clap waives `requires = "fasta"` in `cli/src/protein_input.rs` when an argument that conflicts with `fasta` is given |

## Fix

The command and the package had W4 too, so the gateway mends it for all three. If no covered lab holds any form of a bare sequence of over 50 residues, its answer has a warning that names FASTA.
The command and the page then show that in place of "0 labs", and the command exits with 1. Refusing long sequences was rejected, since a lab may hold one.

The command and the page, which had U16 too, blame the spelling only if no lab is missing. Otherwise they show the coverage and the warning.

`--background` and `--semi-tryptic` without `--fasta` are errors.

## Tests

`lookup_hides_the_missing_lab.py`, `lookup_ignores_its_background.py`, and three tests of look-ups in `python/tests/test_clients_alike.py`.
