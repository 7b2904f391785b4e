# F561: a lab that has left can give a receipt while nothing that remembers its leaving runs

Found by the developer who fixed [F372](F372-restore-strands-a-new-lab.md), whose fix caused it. It is open. That fix stays, since F372 shut a new lab out for good after an ordinary restore.

## How it shows

A lab leaves, and its node is emptied. The directory is restored from before the lab joined, while no gateway or aggregator runs. If the node is started then, it becomes a member and gives receipts.
It is shut out again when a gateway or an aggregator starts, so those deposits are never searched. In the probe none of 190 answers had its hit.

## Cause

To the directory and to the node, this is the scene of F372: a valid certificate, an empty disk, and no record of the lab.

## Fix

None was built. A restored directory would have to admit no lab until it has heard every gateway and aggregator, and one that is gone for good would then keep all new labs out.

## Tests

`probes/departed_lab_rejoins_a_lone_directory.py` is expected to fail. It passes if the gateways and aggregators have run all along.
