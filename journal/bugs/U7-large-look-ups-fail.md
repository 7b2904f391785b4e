# U7, X4, L11: Large look-ups fail in every try

Found by independent testers of clients (U7, L11) and of heavy use (X4). They are open. None needs a fault.

| Id | How it shows | Cause, by reading |
|---|---|---|
| U7 | An idle lab holds 16 forms of each of 2,000 sequences. For `lookup --fasta`, `follow --fasta` and Python it is always `overloaded`, and `follow` prints none of its 32,000 forms. It answers 500 sequences at once | A lab's forms may take 1 MiB. `client/src/sequences.rs` always asks for 2,000, and halves only after a 413 |
| X4 | `lookup AEFVEVTK` gets 413, "ask for fewer at a time", for one sequence with one form. 2,000 labs reach that with 85 contexts of 100 bytes each. Without `context`, the API's answer is exact | `search/src/gateway/findings.rs` counts contexts towards the 16 MiB of forms, and then drops the forms too. The command always asks for contexts |
| L11 | `lookup_proteins` with a background of 41 MB gets "send fewer spectra in each batch (--batch-size)". The command takes the same files | Python's `client.py` sends both files to `/v1/digest` |

## Leads

By reading, a look-up of a modified peptide loses those labs' `by_context` in silence, and the page shares L11.

## Tests

`protein_lookups_never_cover_a_rich_lab.py`, `contexts_make_a_lookup_too_large.py` and `python_refuses_a_whole_proteome_as_background.py`.
