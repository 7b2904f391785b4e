# W242: The disks of a history that was given up brought a withdrawn run back in silence

The lab's simulation found it, in 1 of 10,000 schedules. No release has a tip, so none could notice it.

A run was replaced, a restore lost that, and the curator withdrew the run. Then the directory went back again, and each `data_dir` was that of the first history. The tip said that the old deposit was withdrawn, and so did those disks, since it had been replaced. The replacement was searched, and no loss was reported.

## Fix

[W495](W495-abandoned-disks-revive-a-run-in-silence.md) has since replaced the next two rules by one.

The tip now also names the deposits whose whole run was withdrawn. If the ledger has forgotten that, and has a live replacement, the lab reports the removal of that as lost. It is `damaged` until the curator withdraws it, or accepts the loss.

If a tip of the first history comes back too, it calls the replacement published, and so shields it from its ended link. The lab reports that in the same way (`lab/machine/chain_losses.rs`).

The node does not withdraw the replacement by itself, since it may have a receipt from that other history.

## Tests

`disks_of_a_history_that_was_given_up_bring_no_withdrawn_run_back_in_silence` and `a_whole_machine_of_a_history_that_was_given_up_does_not_either`. The random schedules had held the lab to a run's withdrawal for as long as any disk called the deposit withdrawn. They now do so for as long as a disk or the directory has the ends of its links.
