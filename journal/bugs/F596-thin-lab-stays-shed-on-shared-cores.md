# F596: on a busy host, a lab on a thin link can still stay shed after a stop

Found by a developer who reran the probe of [F333](F333-thin-lab-stays-shed-after-a-stop.md). It is open.

## How it showed

That probe ran while another mesh under load shared its four cores. From 5 to 15 s after the stop, the run lacked the lab as `overloaded` in a fifth to a half of its batches, and the other researcher lacked it in 10 to 24 of 100.
The answers named the lab as missing. It happened in three runs of three before the fix of [F583](F583-woken-leaf-calls-idle-labs-overloaded.md), and in two of four after it. Without that load, each version passed five runs of five.

## Cause

It was not traced. It may be what the page of F333 reports of a mesh on one core.

## Fix

None was tried, for lack of time.

## Tests

`probes/thin_lab_stays_shed_on_shared_cores.py` is expected to fail.
