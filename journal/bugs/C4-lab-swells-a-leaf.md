# C4: eight frames from one lab took a leaf to 2 GB

Found by the testers of 8bd944f.

## How it showed

A lab's node dialled a leaf eight times, and sent a frame of 32 MB on each link. The probe is `checks/probes/floods/one_lab_swells_a_leaf.py`.

## Cause

A frame was charged for after it had been decoded, and two bytes of an empty list became 32. Each link decoded on its own, so the charges came
too late for all of them. A node could also have gathered 256 links, and left a frame unfinished on each.

## Fix

- The decoder counts the bytes that become fields, and gives up at 2 MiB in a lab's frame. That covers every list in every message. Hits,
  bins and the frame's one outline are not counted, since they take about as much in memory as in the frame.
- A node's links take turns, and a turn lasts until its frame has been paid for.
- A node keeps its four newest links to a leaf.

## Tests

`a_labs_lists_are_refused_before_they_take_much_memory` in `search`, and `a_labs_node_keeps_only_its_newest_links_to_a_leaf` in `net`.
Only the probe exercises the turns.

## Cost

A leaf takes one more uncontended lock for each frame. The protocol is unchanged.

## Review

The probe still stages its scene after the wire version changed, and passes. An outline is not metered, so its decoding was read for growth:
an envelope takes 64 bytes in the frame and in memory, and bins stay as they came.
