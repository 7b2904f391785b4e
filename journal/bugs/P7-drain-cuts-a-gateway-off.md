# P7: Draining a regional exits with 0, and takes every lab from a gateway

It was found by an independent tester of the operator's tools.

## How it shows

A gateway may dial only one regional. `admin drain` says that this is drained, and can be stopped. All labs are then `unreachable` at that gateway.

## Cause

`drain` in `directory/tree/registry.rs`, and `admin/tree.rs`, count only the nodes below.

## Fix

`drain` reads the gateways' reports too. It exits with 3, and names each gateway that is linked to a draining regional and reaches some lab through no other. That goes by the links that it has, so it covers a firewall as well as a setting.
The leaves have left by then, so that gateway lacks its labs until it may dial another or the draining is undone. The message says so.

## Tests

`only_a_gateway_with_no_other_way_to_a_lab_is_stranded` in `admin`, and the probe `drain_cuts_a_gateway_off`.
