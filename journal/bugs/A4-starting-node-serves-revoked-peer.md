# A4: a starting node served a revoked peer

Found by the testers of 8bd944f.

## How it showed

A lab's node was down while its peer's key was revoked. As it started, that key fetched a whole deposit, and had it withdrawn
(`checks/probes/access/revoked_node_copies_deposits_from_a_starting_peer.py`).

## Cause

The node served its peers at once, and checked in only after it had waited 1.5 s for their budgets. Aggregators and gateways also
accepted and dialled before their first check-in was answered.

## Fix

Opening a node's copy of the revocations now also asks every replica whom it turns away (`directory/hearing.rs`). Until that is over,
the endpoint holds back every connection, dialled or accepted, but those of the question itself. So the rule is in one place for all roles,
and ports are still bound as early as before.

The question needs no majority. It is over when a majority that is up to date has answered, when all have answered or
failed, or after 2.5 s. Without such a majority it is asked again later. The answers are saved beside the node's sealed revocations.
A lab also checks in before it waits for its peers.

A node that can reach no replica still starts with what it knows, as the promises about an outage of the directory require.

## Tests

`a_node_that_was_down_neither_accepts_nor_dials_a_peer_that_was_revoked_meanwhile` and
`what_a_node_heard_without_a_check_in_holds_when_it_restarts` in `directory/src/tests/revoked_keys.rs`.

## Cost

Each start makes one short connection to every replica, and other links wait for that: four round trips, or 2.5 s if most replicas are silent.

## Review

The probe passes. A revoked replica that kept its address could feed false revocations to every starting node. That is [F55](F55-false-revocations-at-a-start.md), and is fixed.
