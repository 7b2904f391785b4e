# X36: A filter for `COVID-19` found `COVID-19 (PCR: negative)`

An independent tester of clients and files found it. It came from the fix of J31, and was never released.

## How it showed

A deposit whose value ended in a bracket with a colon was found by the words before it. So was `urine (1:10)` by `urine`, although the guide calls the ratio a part of the text (CTX-1, CTX-5).

## Cause

To find terms of unlisted ontologies by their names, `keys_of_deposit` took any bracket with a colon for a term.

## Fix

The bracket must have a term's shape: a word, a colon, and a code of at least three characters with two digits. A longer list of ontologies would only have brought J31 back for the next one.

## Tests

`a_deposit_is_found_by_the_name_before_a_term_but_not_before_a_remark`, and the probe `remark_in_brackets_is_dropped`.

## Cost

A setting in that very shape, such as `HIV (CD4:200)`, cannot be told from a term, so `HIV` finds it. The guide says so. A term of an unlisted ontology with a shorter code hides its name.
