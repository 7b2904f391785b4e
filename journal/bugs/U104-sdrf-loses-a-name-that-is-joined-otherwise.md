# U104: A cell's second name was lost unless it followed as `;NT=`

An independent tester of clients and files found it. 0.3.0 has it too, and [the fix of U78](U78-sdrf-reads-only-a-cells-first-term.md) left it.

## How it showed

`NT=normal;AC=PATO:0000461|NT=COVID-19` and `COVID-19;NT=normal` were published as `normal`, with no warning (CTX-6). The cells are made up.

## Cause

`terms_in` drops a part without `=`, and an accession that does not parse is dropped later.

## Fix

If a cell has `NT=` within a value, or bare words beside an `NT=`, the field is left unset, with a warning.

## Tests

`every_term_of_a_cell_counts`, and the probe `sdrf_loses_a_name_that_is_joined_otherwise`.

## Cost

A remark after a semicolon costs the field too. Further accessions without names are still passed over, since a name counts before an accession.
