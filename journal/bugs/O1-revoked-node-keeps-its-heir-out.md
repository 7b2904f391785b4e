# O1: A revoked replica or leaf that still listens keeps its heir out

It was found by an independent tester of the operator's tools. It is open.

## How it shows

A replica is revoked, and its heir starts at a new address, as the guide says. While the old process runs, the heir never joins. After the restart of one other replica, there is no majority. Labs likewise never dial the heirs of revoked leaves.

## Suspected cause

`dial_any` in `net/endpoint.rs` races the listed and the registered address only as far as TLS, and the listed one has a head start. The role and the revocation are checked afterwards, and no other address is tried.

## Leads

Check both within the race. A node of another role at a moved replica's old address did the same, once, by hand.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `operating/revoked_replica_keeps_its_heir_out.py`
- `operating/revoked_leaves_keep_their_heirs_from_labs.py`
