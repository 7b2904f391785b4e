# F830: A column of q-values with an unusual name was passed over

## How it showed

A table had `MS2Rescore q-value` beside PeptideProphet's probabilities. Release 0.2.0 cut by the former. The dialects estimated q-values from the latter without a word, and saved a match whose q-value was 0.4.
Beside an e-value, the error said that there were no q-values, and advised `--prefiltered`, which saves every row.

## Cause

Only a list of exact names was read, and the error that names `--column` came only where the table had no score either.

## Fix

A table without a declared name falls back on `is_match_q_value`, as pepXML, mzIdentML and 0.2.0 do. We thought of an error that names the column, but that would stop watched folders that work.

## Tests

`a_q_value_of_any_name_outweighs_an_estimate`, in `formats/tests/formats/unread_columns.rs`.
