# JN26: A revocation exits with 0 although a gateway goes on serving that token

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One long cut.** A removal is confirmed although a gateway has not heard it, if that has lost its seat and is in no folder.

## Cause

The command knows only seats and its folder's records.

## As the tester of suspected losses staged it

- **Promise.** Contract, section 7.
- **It takes** a cut of 20 s for a site with three of nine keepers, and no long one. The administrator's folder is older than that site, and the replicas restart in turn.

## Fix

A removal counts every gateway that ever had a seat, until it is revoked or has a successor. A handover uses the same list.

## Cost

Removals exit with 3 until a gateway that is gone for good has been revoked. That was so already for any that the administrator's folder knew.

## Tests

`a_removal_waits_for_a_gateway_that_has_lost_its_seat_before_this_leaders_time`, and the probe `removal_overlooks_a_gateway_without_a_seat`.
