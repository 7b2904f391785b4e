# F1122: a guessed batch that concerns few labs is searched twice

Found in the traces of 2,000 labs, and never released.

## How it shows

A batch of one spectrum went to 406 labs, and to the same labs again 140 ms later, before any had answered.

## Cause

A repair leaves once three quarters of the labs are heard. The labs that their bins had spared counted as heard.

## Fix

Only the labs that the batch concerns are counted.

## Tests

`labs_that_are_not_asked_do_not_pass_for_labs_that_have_answered` in `search/tests/search/changing_pins/guessed.rs`. It failed without the fix.
