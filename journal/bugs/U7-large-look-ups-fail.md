# U7, X4, L11: Large look-ups fail in every try

Found by independent testers of clients (U7, L11) and of heavy use (X4). None needs a fault.

| Id | How it shows | Cause |
|---|---|---|
| U7 | An idle lab holds 16 forms of each of 2,000 sequences. For `lookup --fasta`, `follow --fasta` and Python it is always `overloaded`, and `follow` prints none of its 32,000 forms. It answers 500 sequences at once | A lab's forms may take 1 MiB. `client/src/sequences.rs` always asks for 2,000, and halves only after a 413 |
| X4 | `lookup AEFVEVTK` gets 413, "ask for fewer at a time", for one sequence with one form. 2,000 labs reach that with 85 contexts of 100 bytes each. Without `context`, the API's answer is exact | `search/src/gateway/findings.rs` counts contexts towards the 16 MiB of forms, and then drops the forms too. The command always asks for contexts |
| L11 | `lookup_proteins` with a background of 41 MB gets "send fewer spectra in each batch (--batch-size)". The command takes the same files | Python's `client.py` sends both files to `/v1/digest` |

## Fix

- **U7.** The clients keep the answer, and ask only the `overloaded` labs again, for a quarter of the sequences at a time. A lab that is overloaded by one sequence is given up, after six requests at most.
  Asking all labs again with a smaller batch would have been simpler, but it doubles the budget at the others, and could end it there. The page had the same bug (`web/rich-labs.js`).
- **X4.** Forms and contexts have 16 MiB each. Beyond that, a look-up of one peptide leaves some labs' contexts out and warns, which a modified peptide's did in silence. A look-up of several gets 413, and is split.
- **L11.** Python digests the files itself. The page had the same bug, and sends a long background in pieces.

## Cost

A gateway may hold 32 MiB for one look-up, where it held 16. A lab that is really busy gets up to six more small requests for each 2,000 sequences.

## Tests

`protein_lookups_never_cover_a_rich_lab.py`, `contexts_make_a_lookup_too_large.py` and `python_refuses_a_whole_proteome_as_background.py`. The quick ones are
`a_lab_with_too_many_forms_is_asked_alone_for_fewer_and_a_busy_one_is_given_up`, `too_many_contexts_cost_no_lab_its_forms`, and `python/tests/test_web_large_lookups.py`.
