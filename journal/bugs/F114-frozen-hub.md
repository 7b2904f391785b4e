# F114: a gateway that is frozen with all its aggregators and the whole directory answers from its old view

**It is open.**

## How it showed

The review of [A15](A15-frozen-gateway.md) put the gateway, the aggregators and all the directory's replicas on one machine, and a lab on another. That machine was frozen for 14 s, clocks too,
just after the lab had acknowledged a deposit. A query that was sent 13 s later waited for it to wake, and its answer covered the lab and lacked the deposit.

## Cause

The gateway takes the mesh for one machine if its witnesses and the directory are all on its own, and then believes those witnesses. No deposit can be made while the directory is frozen,
but those of the last half second are not in the view yet, and stay out of it until the gateway's next read.

## Fix

None has been tried yet. Two are in sight:

- Labs say which machine they are on when they check in, and the directory names no sole machine once it has heard of another. The labs then vouch for every batch, and none is ruled out.
  This does not help a mesh whose labs are frozen with it.
- While no witness is elsewhere, a batch waits for a read of the directory that began after it came. That helps every mesh, and adds a read to each batch's time.

An aggregator on a second machine prevents it.

## Tests

`probes/frozen_hub_rules_lab_out.py` shows it, and is expected to fail.
