# RE4: `follow` takes a new mesh at an old address for the old one, and hides a match that both have

It is open. Found while TR1 was fixed.

## How it shows

A file is followed through a tunnel, which later leads to another mesh. A peptide that the first mesh had is not printed for the second. Another `--state` avoids it.

## Cause

`State::turn_to` knows a mesh by its addresses and tokens. A new token at a known address looks like a renewed login.

## Proposed fix

Let gateways give a digest of their authority's key, and know a mesh by that.

## Tests

[`follow_takes_a_new_mesh_for_the_last_at_its_address`](../../checks/probes/clients/follow_takes_a_new_mesh_for_the_last_at_its_address.py) is expected to fail.
