# C5: one lab's retirements stalled the directory

Found by the testers of 8bd944f.

## How it showed

A lab that had retired a million deposits held up every replica for 0.15 s with each call of 6 KB, and other labs' deposits took over 10 s.
The probe is `checks/probes/floods/lab_retirements_stall_directory.py`.

`checks/probes/floods/one_lab_gets_every_search_refused.py` shows two more ways in which one lab got everybody refused. Its slow peptides are
[C1](C1-slow-peptides.md). Its long list of retirements in every answer is [E6](E6-answers-repeated-every-withdrawal.md).

## Cause

Each retirement searched the lab's whole list of retired deposits, under the lock of the state.

## Fix

A lab's record keeps a set beside the list. It is built again when a snapshot is read, so no format changed.
The numbers in a call also count towards [what a lab may add to the log](C2-lab-fills-the-log.md).

## Tests

`a_retirement_costs_the_same_wherever_it_is_in_a_long_list` in `directory`.

## Cost

About 10 bytes of each replica's memory for each retired deposit.
