# W4, U16, U19: A look-up says that nobody holds a protein, hides a missing lab, or ignores its background

Found by independent testers of the page (W4) and of clients. They are open.

| Id | How it shows | Cause, by reading |
|---|---|---|
| W4 | Actin's 375 residues are pasted on one line. The page says "Complete: it is at 0 of the 6 labs covered". With a `>` line, four labs hold parts of it | `web/lookup-form.js` gives its hint about FASTA only for several lines |
| U16 | The only lab that holds a peptide with an unknown modification is down. `lookup` prints no coverage, says that the peptide may be misspelt, and exits with 1 | `cli/src/commands/lookup.rs` counts a missing lab only with `--require-complete` |
| U19 | `lookup PEPTIDE --background FILE` exits with 0, and does not mark a peptide that the background has. The file need not exist. `follow SPECTRA --background FILE` does the same | clap waives `requires = "fasta"` in `cli/src/protein_input.rs` when an argument that conflicts with `fasta` is given |

## Tests

`lookup_hides_the_missing_lab.py`, `lookup_ignores_its_background.py`, and the test of W4 in `python/tests/test_web_open_bugs.py`.
