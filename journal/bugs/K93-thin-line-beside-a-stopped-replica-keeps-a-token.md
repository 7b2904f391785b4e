# K93: A thin line beside a stopped replica kept a revoked token working

An independent tester of the keepers' fixes found it. It is a gap in [the fix of V9](V9-thin-line-to-one-replica-keeps-a-revoked-token.md).

## How it shows

At level 15, the line to a gateway's replica is thin, and the next replica is down. A revoked token gets hits for 14 s.

## Cause

A slow read goes only to the next replica too, and never to the third.

## Fix

After 3 s, the read goes to the other replicas in turn, until one answers. Asking all at once made [K102](K102-own-thin-line-carries-every-replicas-copy.md) worse.

## Cost

None.

## Tests

The probe `thin_line_beside_a_stopped_replica_keeps_a_token`.
