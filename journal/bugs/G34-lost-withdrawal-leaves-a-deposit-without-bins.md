# G34: A deposit whose withdrawal is lost everywhere is counted, but not searched

The lab's simulation found it among 800,000 new schedules (seed 41102222 of `no_confirmed_context_is_undone_or_lost`). It is open, and has not been shown on real processes.

## How it shows

The directory is restored, and a lab gives back its records. The directory is backed up in the moment before the lab gives back its withdrawals too. Later that backup is restored, the lab loses its disks, and no other node remembers the withdrawal.
The deposit is then live again, as it must be once every record of its removal is gone. If its file is sent again, answers count it, but gateways can rule the lab out for its precursors.

## Cause

A lab gives back a retired deposit's record without bins (`lab/machine/directory_gaps.rs`). Whoever confirms the lab later takes it that the directory has the bins of all its records.

## What we considered

With every bin for a retired record, no lab that has ever withdrawn anything could be ruled out after a restore. To send the bins again with the confirmation, every restore would read all files twice. We tried neither.

## Tests

`a_deposit_whose_withdrawal_is_lost_everywhere_is_searched_like_any_other` is expected to fail.
