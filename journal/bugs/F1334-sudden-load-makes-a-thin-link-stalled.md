# F1334: a sudden load makes a lab on a very thin link `stalled`

This is what [F1332](F1332-slow-lab-is-stalled-at-the-handover.md) left. It is open, and no hit is wrong.

With 120 batches a second on a link of 0.5 Mbit/s, the batches of 0.6 s called the lab `stalled`, before any cut. By reading, no leaf knows yet that it is slow, and one frame takes longer than the silence that a lab is allowed.

## What was tried

We had the lab send heartbeats while a frame came in piece by piece. On busy cores, 13 to 260 answers of 770 still called it `stalled`, against 149 and 282 without that. Some came seconds into the load, so one long frame is not the whole cause.

## Tests

`checks/probes/coverage/sudden_load_makes_a_thin_link_stalled.py` is expected to fail, and its control to pass.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Scale both limits by a frame's time on the line.
