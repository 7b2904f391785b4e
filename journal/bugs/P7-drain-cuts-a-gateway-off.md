# P7: Draining a regional exits with 0, and takes every lab from a gateway

It was found by an independent tester of the operator's tools. It is open.

## How it shows

A gateway may dial only one regional. `admin drain` says that this is drained, and can be stopped. All labs are then `unreachable` at that gateway.

## Suspected cause

`drain` in `directory/tree/registry.rs`, and `admin/tree.rs`, count only the nodes below.

## Leads

By reading, the same holds if the gateway merely cannot reach the other regional.

## Tests

`checks/probes/operating/drain_cuts_a_gateway_off.py` is expected to fail, and its control to pass.
