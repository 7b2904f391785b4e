# HI3: Records went back to a confirmed directory by a second way

Found by the lab's simulation, in seeds 91736226 and 91722181 of [W651](W651-failed-schedules-of-the-third-million.md).

## How it showed

One old machine mended a loss while its peer was down, and the lab answered by a context that had been corrected. Or the records went back, and their contexts never followed.

## Cause

A node gave records to a confirmed directory without hearing anybody. It also read the directory's contexts before the records were there, and so found none lacking.

## Fix

Records go back by one way. Even a confirmed directory gets them only after the hearing and the giving back, and the contexts are read again afterwards.

## Tests

The first two scenes of the simulation's `records_going_back.rs`.

## Cost

A later `data_dir` mends a loss only while the lab's other nodes answer, if only on an empty disk.
