# K92: A new leader forgot which keepers were stopped cleanly

It is partly fixed. A review of 0.5.0 found that the rest can be cured too, so [that is still open](#what-is-still-open).

An independent tester of the keepers' fixes found it. It is a gap in [the fix of K81](K81-power-cut-waits-for-stopped-gateways.md).

## How it shows

Replicas restart while gateways are drained. After a power cut, the directory waits for the drained ones.

## Cause

Only the leader's memory has a clean stop, until a quarter of the panel has stopped.

## Fix

A keeper that has been silent for 5 s, while others spoke, counts like one that has taken its leave. Every leader can see that for itself, so nothing more is saved. The panel changes by the usual two steps, and no safety rests on the 5 s.

## It came back before 0.5.0

Its probe failed in two of three runs, and in the one run of 0.4.0. A new leader needs up to 2 s for its first word and then 5 s of silence, and the probe stops more gateways after 7.
With 3 s in place of those 7, it failed in three runs of three.

The leader took a keeper that it had not heard for one that runs. Now a stopped keeper keeps its seat only if the leader has heard over three quarters of the panel, and they still run. The quicker scene then passed three times of three.
Only keepers that are known to be absent are dropped, so an election alone writes no panel. Saving each stop would have needed a new record, and records are never deleted.

## What is left

Fewer than a quarter of the seats can be those of forgotten stops, and they stay for the first 7 s of a leader. If over two thirds of the others stop in that time too, half of the panel is gone, as in [K84](K84-most-keepers-are-lost-together.md). We have not staged that.

## Cost

A cut that takes a quarter of a panel of over six keepers now writes four panels. So may a keeper that restarts within 2 s of an election.

## Tests

- `a_new_leader_drops_keepers_that_stopped_before_its_time`, in `crates/directory/src/tests/keepers.rs`
- `a_stop_keeps_its_seat_only_if_the_leader_has_heard_most_others`, in `crates/directory/src/replica/keepers/heard.rs`
- The probe `new_leader_forgets_clean_stops`

## What is still open

### How it shows

After an orderly shutdown, nine of thirteen keepers cannot open the mesh, though they can after SIGKILL. Many stops in a leader's first 7 s do the same.

### Cause

Stopped keepers leave the panel at once.

### Proposed fix

Shrink a panel only after a delay.

### The test of what is open

The probe `most_keepers_return_from_a_shutdown` is expected to fail. Thirteen keepers get SIGTERM half a second apart, and the first nine return. The directory waits for the other four. After SIGKILL, which is the control, it opens. The stops in a leader's first 7 s are not staged.
