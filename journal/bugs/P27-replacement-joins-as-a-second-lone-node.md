# P27: a replacement that was invited early joins as a second lone node

Found by an independent tester of the fixes of joining. It is in 0.3.0 too. It is open.

## How it showed

A lab's only machine was lost and revoked, and its replacement was invited. A further node joined first, and then the replacement. Neither was asked for a peer, and a researcher whom the replacement had blocked got a hit.

## Cause

The registrar counted the peers only of a node whose name had never had a key.

## Tests

The probe `replacement_joins_as_a_second_lone_node` is expected to fail, and its control to pass.
