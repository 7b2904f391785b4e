# TF4: A FASTA file that says that its download broke passes for a whole background, and a pathogen is `detected`

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** studies.md: `detected` means "Report it". STUDY-3, LOOKUP-3. FILE-4 asks that a cut be noticed where the file shows it.
- **It takes** one broken download. UniProt's stream then keeps the status 200, and ends its text with "Error encountered when streaming data. Please try again later." Public code of many projects guards against that very line. UniProt itself was not called.
- **What happens.** The sentence is read as the residues `ERRORENCOUNTERED…` of the last protein. The host's missing proteins make their peptides specific, and a sample of only the host gets `VIRUS detected not_in_background`, with exit 0 and no word about the file. From the code, `lookup`, `follow`, Python and the page read it alike, and so is a header that has wrapped onto a second line.
- **Cause.** `read_fasta` in `crates/identify/src/fasta.rs` keeps the letters of any line, and drops all else. FI8 is in the same line, but its fix, that a dot ends a chain, leaves this open.

## Fix

`read_fasta` refuses a line that has the punctuation of a header or of markup, or words with small letters that are no blocks of ten. It quotes the line. GenBank's numbered blocks and masked residues still pass.

## Tests

- [`broken_download_passes_for_a_whole_background`](../../checks/probes/identification/broken_download_passes_for_a_whole_background.py)
- `words_among_the_residues_are_refused_and_blocks_are_not` in `crates/identify/src/fasta.rs`

## Cost

None was measured.
