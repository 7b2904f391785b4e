# D3: refusals lasted 8 to 14 s after a fault

## How it showed

After the labs' links had been slow, or after a flood, gateways went on refusing a light load for twice the promised 5 s.

## Cause

A gateway's cut fell by at most 0.25 a second, from as high as 5. And an aggregator that had been idle since the fault answered its first ping with the backlog of that time.
The simulation's test of this had been eased from 5 s to 10.

## Fix

Once the delay has been under its aim for a second, a cut is relieved by the cube of the further time, so the highest is gone within five seconds.
If the delay comes back, the cut returns at once to where it was a second before. A cut that stops only heavy researchers is relieved only while the mesh is known
to have room, since the others would pay for an overshoot. An aggregator reports no backlog that is over a second old.

## Tests

The test of recovery from a flood has its 5 s again. `crates/search/tests/overload/recovery.rs` holds the mesh to the promise on three seeds, after floods, thin links,
congestion, stops and a want of CPU in each tier. All but the stops failed before. The probes are `probes/refusals_outlast_the_fault.py` and `probes/refusals_outlast_a_slow_spell.py`.

`a_deep_cut_does_not_let_the_whole_flood_in_at_once` let the admitted share only double in a second, so it required a release of over 5 s. Its successor asks that the share
stay under 6% for 2.4 s, never double in 0.2 s, and be whole after 5 s. A second test asks that an overshoot be undone at once.

## Cost

A cut that began far too deep may now be relieved too far once, which spoils up to a second of batches.
A heavy researcher whose load the mesh has never carried still gets its share back at the old pace.
