# K102: On a gateway's own thin line, a revocation waits behind a large sheet

An independent tester of the keepers' fixes found it. Release 0.3.0 takes over 90 s.

## How it shows

At level 15, a gateway has 2 Mbit/s. After a sheet of 5,000, a revoked token gets hits for 17 s, and the command exits with 3. Level 16 gives no hit.

## Cause

The revocation waits behind a page of 1.1 MB, and a second copy of that shares the line. The first form of [the fix of K93](K93-thin-line-beside-a-stopped-replica-keeps-a-token.md) asked all replicas at once, which took up to 31 s.

## Since 0.5

No node serves at level 15 any more: see [dropping 0.3.0](../dropping-0-3-0.md). The probes `serving_mesh_at_a_dropped_level_is_refused` and `own_thin_line_carries_every_replicas_copy` show it.
