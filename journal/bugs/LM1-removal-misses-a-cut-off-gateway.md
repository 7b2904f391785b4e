# LM1: A gateway that is cut off from the directory and the administrator obeys a revoked token for as long as the cut lasts

It is open. It stood among the inherent limits of 0.5.0, until a review found that it can be cured.

## How it shows

A removal does not reach a gateway to which neither the directory nor the administrator has any path. A path through a lab carries none that names a researcher.
The gateway's answers have `stale_members`. The command names the gateway, and exits with 3, so stop it. The key that `join` replaces is such a removal: if `join` warns, stop the old machine.

## Cause

The gateway gets no message, so it cannot tell a removal from a quiet day. We chose that it goes on, so that an outage of the directory does not stop all searches.

## Proposed fix

A gateway could refuse after a set time without the directory, or a lab could refuse such a gateway.

## Tests

The probe `lone_gateway_obeys_a_revoked_token` is expected to fail. A firewall cuts the gateways, the aggregators and the lab off from the directory and the administrator. The revoked token gets a hit in all ten searches from 12 s after the command has ended, and in none without the cut. When the lab was left connected, the gateway heard of the revocation in most runs, but not in all.
