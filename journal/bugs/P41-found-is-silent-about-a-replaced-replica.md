# P41: After a change of host, `admin found` does not say to revoke the old key

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

A replica's machine that has no `name` gets another address. Neither the command nor `status` mentions the old key, which stays live.

## Cause

`admin/founding` finds former keys by the node's name, which changes with the host.

## Fix

The command warns of every live key of a replica, aggregator or gateway that the description lacks. That covers a machine that was taken out, too. A node that was certified by hand gets the same warning, which says to revoke it only if it is gone for good.

## Tests

`the_key_of_a_node_whose_name_has_changed_is_pointed_out` in `admin`, and the probe `found_is_silent_about_a_replaced_replica`.
