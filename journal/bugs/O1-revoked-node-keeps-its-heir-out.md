# O1: A revoked replica or leaf that still listened kept its heir out

It was found by an independent tester of the operator's tools.

## How it showed

A replica was revoked, and its heir started at a new address, as the guide says. While the old process ran, the heir never joined. After the restart of one other replica, there was no majority. Labs likewise never dialled the heirs of revoked leaves.

## Cause

`dial_any` in `net/endpoint.rs` raced the listed and the registered address only as far as TLS, and the listed one has a head start. The role and the revocation were checked afterwards, and no other address was tried.

## Fix

Each attempt checks both as soon as it has the peer's certificate. So such a peer also loses the inner race, among the addresses of one host name.

## Tests

`a_node_that_is_revoked_or_has_another_role_hides_no_other_address`, in `net/tests/net/calls.rs`. The probes are `revoked_replica_keeps_its_heir_out` and `revoked_leaves_keep_their_heirs_from_labs`.

## Cost

While the old process listens, each new connection to its heir takes one more handshake.
