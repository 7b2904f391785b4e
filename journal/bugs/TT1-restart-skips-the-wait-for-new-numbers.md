# TT1: If the tiers or the replicas restart after a restore, an early upload still gets another receipt's number

Found in 3c88e3ac by the tester of the fixes of tips and handovers. It is what the fix of JN10 leaves.

## How it shows, and why

- **Promise.** SAVE-4: a number in a receipt never changes its content. `withdrawal.md`: "new numbers wait for 5 s after a restore. Start the gateways before the lab".
- **It takes** one restore of the directory and a lab's whole machine, and a sender that keeps trying. Either the gateways and aggregators are stopped during the restore and keep their disks, or the restored replicas restart once before the lab starts.
  The gateways run for 6 s before the lab, and remember deposit 2. So it is not K56.
- **What happens.** Another file gets 201 and number 2 at once, with no loss accepted. The gateways call the lab `damaged` only afterwards. If only the gateways restart, the wait holds.
- **0.5.0** has it too, since it has no wait.
- **Cause.** `await_witnesses` (`crates/directory/src/replica/early_numbers.rs`) waits only if `has_gone_back`, which means that a node has reported a restore *in this era*. `begin_era` clears `loss_reported_by`.
  And a node that has just started reports no restore, although a gateway has its doubts on its disk.
- **Probe.** `restart_skips_the_wait_for_new_numbers.py`, also with `directory`.

## Fix

A gateway reports a restore whenever a lab that is not confirmed has fewer deposits than the gateway remembers (`Witness::on_page`). It does so after its own start, and again in each era. A first try looked only at the labs of a page, and failed the scene `directory`, since a restart changes nothing of a lab that is not confirmed. Waiting in every era that follows a restart was not chosen, since it would delay each lab's first deposit after a power cut.

## Cost

`status` now warns of such a restore too, and new numbers wait 5 s after it. A power cut loses no published deposit, so it costs nothing more.

## Tests

`a_gateway_that_has_restarted_knows_a_restore_by_the_deposits_that_it_lacks`, and the probe [`restart_skips_the_wait_for_new_numbers`](../../checks/probes/storage/restart_skips_the_wait_for_new_numbers.py).
