# S15: A lost disk, an old node or a race can still leave a replacement searched

It was found by the lab's simulation and by reading. It is fixed for the replacements that this release makes.

## How it showed

- A failed replacement finished late, and was searched beside a deposit that had been kept, or beside another replacement.
- Lost marks let two replacements of one deposit both be searched.
- A later disk brought back the replacement of a run that had only been retired, or a revival.
- In a lab of four nodes, two that had not heard of a withdrawal could publish a replacement.

## The fix

The directory commits one successor for each deposit, and none after a withdrawal, a retirement or a keeping. The record says so itself, and needs no mark. Each of those three also ends the link, against a later disk. See [the design](../one-entry-replaces.md).

A pair that an earlier release has left is finished if it is known to be one run, and is otherwise reported as `half_replaced`. A lab with a node of 0.4.0 refuses `--replace` at its newer nodes.

## Tests

The scenes of `simulation/replacing.rs` and `earlier_replacements.rs`, and the probe `abandoned_replacement_doubles_the_run`. The random schedules no longer excuse a doubled run.
