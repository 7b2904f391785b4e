# F636: a lab on a thin link can stay shed after its leaves pause

Found by a tester of the fix of [F583](F583-woken-leaf-calls-idle-labs-overloaded.md). It is open, and older than that fix, which may have made it more frequent.

## How it shows

On two cores, a lab on a link of 1 Mbit/s served a run, and all leaves were stopped for 2 s. From 5 to 10.5 s after they woke, answers still lacked the lab, and said so.
Ten or more did after 7 of 25 wakings at 270cb5cb, 11 of 45 just before that fix, and 23 of 45 with it. The five wakings of a run are not independent, so that proves no difference.

## Cause

It has not been traced. It may be that of [F596](F596-thin-lab-stays-shed-on-shared-cores.md).

## Fix

None has been tried. The fix of F583 stays, since that bug cost idle labs on ordinary links.

## Tests

`probes/thin_lab_stays_shed_after_its_leaves_pause.py` is expected to fail, and may pass by chance.
