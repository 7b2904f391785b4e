# OP6: During a handover, `admin retire` exits with 0 and says that the hits have stopped, while the old machine gives them

It is open. Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** operating.md, exit code 0: "Every gateway has heard, or every node of the lab. So the hits have stopped everywhere." REM-2, OPS-8.
- **It takes** one partition, and the guide's own steps. A lab's machine is cut off with a gateway. The lab moves with `invite --replace`, from a backup that lacks its last deposit, so it is `damaged`. The administrator retires that deposit.
- **What happens.** Exit 0, `hits_stopped: true`, "Enough nodes have heard to stop its hits everywhere". The cut-off gateway covers the lab and gives that deposit's hit for as long as the cut lasts. Without the move the same command exits with 3.
  So it is without a move, after a plain `revoke-certificate` of one cut-off node of two.
- **Cause.** `wait_until_heard` (`crates/directory/src/client/spreading.rs`) drops revoked keys from `certified` and `check_ins`. So the new machine alone is "every node of the lab" in `unheard_among`, although the gateway that has not heard of the retirement has not heard of that revocation either.
- **A sound fix.** `all_lab_nodes` may stand in for the gateways only if no unheard gateway can lack the revocation of one of the lab's keys, which `gateways_lacking` already works out for the handover.
- **Probe.** `retire_overlooks_the_replaced_machine.py`

## Tests

[`retire_overlooks_the_replaced_machine`](../../checks/probes/removals/retire_overlooks_the_replaced_machine.py) is expected to fail.
