# F784: a large look-up with the default deadline is refused while labs are stalled

Found by [measuring look-ups among 2,000 labs](../cost-of-fixes.md). It is open.

## How it shows

With 2,000 sequences that labs hold, 1% of the labs stalled and a deadline of 1 s, 30 of 33 requests got 503. With 1.8 s all were answered. The command, Python and the page ask with 5 s.

## Cause

By reading only: the gateway waits for labs until its usual cut-off, and then has too little time to write an answer of 4 to 5 MB. It refuses where it could have answered in part.

## Fix

None has been tried. The cut-off could grow with the forms that have come in.

## Tests

It has none.
