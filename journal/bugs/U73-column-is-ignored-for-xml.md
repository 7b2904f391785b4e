# U73: `--column` was ignored in silence for pepXML and mzIdentML, so matches that failed the named q-value were deposited

An independent tester of clients and files found it.

## How it showed

A pepXML had the scores `q-value` (0.001) and `rescored_fdr` (0.5). With `--column q_value=rescored_fdr` the match was deposited, with no warning (CLIENT-9, FILE-8). 0.3.0 has it too.

## Cause

The readers of XML get no choices of columns, and nothing refused them.

## Fix

Both formats refuse every choice but the two that they obey, `calculated_mass=none` and `observed_modifications=none`.

## Tests

`a_choice_of_columns_that_xml_cannot_obey_is_an_error`, and the probe `column_is_ignored_for_xml`.

## Cost

A script, or a `lab watch`, that passes such a flag with these files must drop it. To cut by another score, give the matches as a table.
