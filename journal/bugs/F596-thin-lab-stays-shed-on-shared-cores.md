# F596: on a busy host, a lab on a thin link can still stay shed after a stop

Found by a developer who reran the probe of [F333](F333-thin-lab-stays-shed-after-a-stop.md).

## How it showed

That probe ran while another mesh under load shared its four cores. From 5 to 15 s after the stop, the run lacked the lab as `overloaded` in a fifth to a half of its batches, and the other researcher lacked it in 10 to 24 of 100.
The answers named the lab as missing. It happened in three runs of three before the fix of [F583](F583-woken-leaf-calls-idle-labs-overloaded.md), and in two of four after it. Without that load, each version passed five runs of five.

## Cause and fix

It was not traced by itself. We take it for [F636](F636-thin-lab-stays-shed-after-its-leaves-pause.md), since a leaf on a busy host pauses too, and since it has not shown since that fix.

## Tests

F636's test stands for both. `checks/probes/overload/thin_lab_stays_shed_on_shared_cores.py` then had every batch good in six scenes of six, three of them on cores that builds shared too.
