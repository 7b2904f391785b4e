# RE2: A `psm_utils.tsv` that 0.5.0 wrote is deposited with its weak matches

It is open. Found while TF2 was fixed.

## How it shows

`deposit --identifications` and `lab watch` save every target of such a table that is within the q-value, also the `weak` ones.

## Cause

The table has only `meta:identified`, which no dialect reads.

## Proposed fix

Read that column where `source` is SpectraMesh. That changes a deposit's entries, so it takes a new revision of the readers. Until then, `identify --merge FOLDER -o NEW` writes the table anew.

## Tests

[`psm_utils_table_of_050_deposits_weak_matches`](../../checks/probes/readers/psm_utils_table_of_050_deposits_weak_matches.py) is expected to fail.
