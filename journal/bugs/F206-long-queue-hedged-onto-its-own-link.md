# F206: a moment's silence put a lab's long queue on its link twice

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

In simulation, a researcher with a long deadline had queued 4 s of work on a lab's thin link. A second later the queue was 10 s long.

## Cause

Such a queue can stand for seconds before the lab gets a cut, and only a lab with a cut was excused for a silence. So one lost packet made the lab suspect, and all that it owed was hedged
through its other leaf, over the same link. [F118](F118-lost-packet-doubles-a-queue.md) is the same mistake one tier up.

## Fix

A lab is also excused if its oldest request may wait for over 2 s, and the lab has been heard from over 0.6 s after that was due. It is then working through a queue (`overload/shedding.rs`).

## Tests

`a_moments_silence_does_not_put_a_long_queue_on_its_link_twice`, in the simulation.

## Cost

If the link of such a lab really fails in silence, its batches go to the other leaf after 2 s and not after 150 ms. Look-ups and costly searches are hedged as before.

## Review

The fix was read, and was not attacked on real processes. No fault was found. A lab can earn the excuse by holding back one reply, but only for its own link, and for 2 s of silence at a time.
The excuse covers that link's ordinary batches with short deadlines too, which can then lack the lab.

It was then attacked in simulation, on one seed: the leaf's link to such a lab stopped carrying work, behind 2 s of a patient flood at twice what the lab can take. Ordinary batches lacked the lab for just under 5 s,
and then came through its other leaf. Without that queue they lacked nothing.
