# F784: a large look-up with the default deadline is refused while labs are stalled

Found by [measuring look-ups among 2,000 labs](../cost-of-fixes.md). It is fixed, but was not measured again among 2,000 labs.

## How it shows

With 2,000 sequences that labs hold, 1% of the labs stalled and a deadline of 1 s, 30 of 33 requests got 503. With 1.8 s all were answered. The command, Python and the page ask with 5 s.

## Cause

By reading only: the gateway waits for labs until its usual cut-off, and then has too little time to write an answer of 4 to 5 MB. It refuses where it could have answered in part.

## Fix

The cut-off comes 160 ns sooner for each byte of forms that has come in, but leaves the labs half of their time. That is about 200 ms for an answer of 5 MB.
Of those, 100 ns are what the gateway allows for sending the four bytes of JSON, and the rest is our estimate for writing them. Labs that are later are `deadline`.

## Tests

`the_more_forms_have_come_the_sooner_a_late_lab_is_given_up`, in `search/tests/search/large_lookups.rs`.
