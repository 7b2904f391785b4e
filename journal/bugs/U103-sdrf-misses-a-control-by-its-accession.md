# U103: A pool with a gap was published as healthy if its control was written by accession

An independent tester of clients and files found it. 0.3.0 has it too.

## How it showed

A run with the rows `AC=PATO:0000461` and `not available` got the disease `normal`, with no warning (CTX-6).

## Cause

Controls were known only by a list of words.

## Fix

What the vocabulary takes for `normal` is a control too. A known name still counts before its accession.

## Tests

`controls_of_any_name_do_not_speak_for_a_row_without_a_disease`, and the probe `sdrf_misses_a_control_by_its_accession`.

## Cost

Such a pool gets no disease, and a warning.
