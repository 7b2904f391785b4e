# Q10: A gateway vouches for a number that it has only just missed

The lab and the directory crashed within 0.3 s of a receipt, and were restored. A withdrawal by that receipt's number then erased another file.

## Cause

A gateway that kept running vouched for the lab's numbers by what it had seen, and no receipt waits for its next read.

## Fix

[Only the lab vouches](../digests-for-removals.md#only-the-lab-vouches), and only if all but one of its nodes kept running. The directory ignores a gateway's word.
We had rejected that once, because a lab that restarts together with the directory then needs digests for its later numbers. Making each receipt wait for the gateways would cost more.

## Tests

The probe `running_gateway_vouches_too_soon`, and `a_node_that_kept_running_vouches_only_with_all_but_one_of_its_lab`. In the simulation, curators now withdraw by the numbers of lost receipts too, and no other file may go.
