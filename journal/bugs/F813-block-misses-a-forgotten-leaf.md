# F813: a first block reported success while a forgotten leaf still ruled the lab out

## How it showed

A leaf was cut off from a lab and from the directory, and the replicas restarted. `policy block` exited with 0. The blocked researcher then got the lab as covered in 12 of 12 searches for a precursor that it lacks.
It was never released.

## Cause

The lab asks the replicas who has not heard, and they knew only the nodes that had checked in since they started.

## Fix

Each gateway and aggregator reports the aggregators below it. One that is reported and has not checked in is named. An aggregator that nobody reports gets no batch from a gateway that reads the directory.

A forgotten gateway still cannot be named, and need not be for long. Its view expires 8 s after it last read the directory, and it then asks the lab about every batch. In two such scenes it ruled the lab out in none of 20 searches.

## Tests

`checks/probes/access/block_misses_a_forgotten_leaf.py`.

Tried by somebody who did not write it: the probe holds. In a sound mesh whose replicas had just restarted, a first block named no node, and exited with 0 after 2.5 s.
