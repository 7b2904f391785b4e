# DF2: `extend-tokens NAME` extends a login's token beyond its row's date

It is open. Found by the tester of the operator's tools, in 0.5.0.

## How it shows

`extend-tokens NAME` extends a login's token beyond its row's date, with no warning.

## Cause

Only `--sheet` passes such people over.

## Proposed fix

Hold every extension of a login's token to its row's date.

## Tests

There is none yet: it was only read, and no probe is written yet.
