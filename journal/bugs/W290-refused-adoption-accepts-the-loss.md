# W290: `lab settle --adopt --accept-loss` accepted the loss even if the adoption was refused

## How it showed

The lab asked about a withdrawn scan, or had no peer, and numbered no file. The command accepted the loss all the same, though the files might have mended it. New deposits could then take the lost numbers.

## Cause

The command made two requests, and took any refusal of the first for the one that waits for the acceptance.

## Fix

It is one request, `POST /v1/adoptions?accept_loss=true`. The node accepts the loss only after the files have their numbers, or when the loss alone keeps them from it.

## Tests

`an_adoption_that_is_refused_accepts_no_loss` failed without the fix.
