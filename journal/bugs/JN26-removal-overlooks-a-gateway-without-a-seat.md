# JN26: A revocation exits with 0 although a gateway goes on serving that token

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One long cut.** A removal is confirmed although a gateway has not heard it, if that has lost its seat and is in no folder.

## Cause

The command knows only seats and its folder's records.

## Proposed fix

Count every gateway that ever had a seat, as a handover does.

## As the tester of suspected losses staged it

- **Promise.** Contract, section 7.
- **It takes** a cut of 20 s for a site with three of nine keepers, and no long one. The administrator's folder is older than that site, and the replicas restart in turn.
- **Fix.** Count every gateway that ever had a seat, as a handover does.
- **Probe.** `removal_overlooks_a_gateway_without_a_seat.py`

## Tests

[`removal_overlooks_a_gateway_without_a_seat`](../../checks/probes/access/removal_overlooks_a_gateway_without_a_seat.py) is expected to fail.
