# K101: A gateway's new key took the seat of an aggregator of its name

An independent tester of the keepers' fixes found it. It came from [the fix of K90](K90-new-key-of-a-namesake-gets-no-seat.md), and was never released.

## How it shows

Removals exited with 3 while every node was well.

## Cause

The new key then sat beside its own old one, which was awaited for an hour.

## Fix

An heir must have the seat's role. That costs nothing.

## Tests

The probe `dead_key_keeps_a_gateways_seat`.
