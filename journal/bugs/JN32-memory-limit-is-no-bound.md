# JN32: A node can use more memory than `memory_mb`

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Little memory.** `memory_mb` is no bound: a node reached 165 MiB under 120 MB, and 240 MiB under 250 MB. Under a control group that would be a kill, and control groups were never tried. The scene `grows_onto_the_disk` fails in a development build.

## Cause

A build asks for room only between its runs, and a merge between its segments. Nobody claims what a parser takes, which is about 100 MB for a spectrum of a million peaks. A small gzipped file can hold such a spectrum too, and has a parser of its own.

## What we tried

The fix of [LI9](LI9-long-spectra-pass-a-labs-memory.md) bounds an upload's queues, and has a small node read one large file at a time. The scene `grows_onto_the_disk` then peaked at 233 MiB of 238.
But a node of 250 MB with a full index, which gets a library and such spectra at once, peaked at 328 MB with the queues alone, and at 323 MB with both.

## Proposed fix

Have a reader claim a long spectrum's memory from the budget of builds and merges, and wait for it.

## Tests

[`full_node_passes_its_memory`](../../checks/probes/storage/full_node_passes_its_memory.py) is expected to fail.
