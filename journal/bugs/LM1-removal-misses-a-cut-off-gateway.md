# LM1: A gateway that is cut off from the directory and the administrator obeys a revoked token for as long as the cut lasts

It is open. Found by a review of the inherent limits of 0.5.0, which had it.

## How it shows

A removal does not reach a gateway to which neither the directory nor the administrator has any path. A path through a lab carries none that names a researcher.
The gateway's answers have `stale_members`. The command names the gateway, and exits with 3, so stop it. The key that `join` replaces is such a removal: if `join` warns, stop the old machine.

## Cause

The gateway gets no message, so it cannot tell a removal from a quiet day. We chose that it goes on, so that an outage of the directory does not stop all searches.

## Proposed fix

A gateway could refuse after a set time without the directory, or a lab could refuse such a gateway.

## Tests

There is none yet: it was taken for a limit, and no probe demands a refusal yet.
