# JN32: A node can use more memory than `memory_mb`

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Little memory.** `memory_mb` is no bound: a node reached 165 MiB under 120 MB, and 240 MiB under 250 MB. Under a control group that would be a kill, and control groups were never tried. The scene `grows_onto_the_disk` fails in a development build.

## Cause

It is probably an upload beside a merge.

## Proposed fix

Have uploads and merges draw on one budget.

## Tests

There is none yet: only the scene grows_onto_the_disk shows it, and only in a development build.
