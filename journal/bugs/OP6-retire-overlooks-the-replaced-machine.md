# OP6: During a handover, `admin retire` exits with 0 and says that the hits have stopped, while the old machine gives them

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** operating.md, exit code 0: "Every gateway has heard, or every node of the lab. So the hits have stopped everywhere." REM-2, OPS-8.
- **It takes** one partition, and the guide's own steps. A lab's machine is cut off with a gateway. The lab moves with `invite --replace`, from a backup that lacks its last deposit, so it is `damaged`. The administrator retires that deposit.
- **What happens.** Exit 0, `hits_stopped: true`, "Enough nodes have heard to stop its hits everywhere". The cut-off gateway covers the lab and gives that deposit's hit for as long as the cut lasts. Without the move the same command exits with 3.
  So it is without a move, after a plain `revoke-certificate` of one cut-off node of two.
- **Cause.** `wait_until_heard` (`crates/directory/src/client/spreading.rs`) drops revoked keys from `certified` and `check_ins`. So the new machine alone is "every node of the lab" in `unheard_among`, although the gateway that has not heard of the retirement has not heard of that revocation either.

## Fix

Once a lab has a revoked key, its nodes no longer stand in for the gateways. The warning names the old machine among what to stop.

## Cost

At such a lab `admin retire` exits with 3 while any gateway is silent, however long ago the key was revoked.

## Tests

`a_labs_nodes_cannot_stand_in_for_the_gateways_once_it_has_had_a_key_revoked`, and the probe `retire_overlooks_the_replaced_machine`.
