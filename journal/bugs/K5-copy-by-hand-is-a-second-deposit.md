# K5, K10: `deposit` saves a copy of a run as a second deposit

They were found by an independent tester of the known issues. K10 is what [F312](F312-unrecorded-old-upload-is-duplicated.md) left.

## How it shows

Counts and hits with `distinct: spectrum` double. Neither needs a fault.

- K5: `deposit` gets the same library in gzip, or the same run as MGF after mzML.
- K10: the commands of 0.2.0 and 0.3.0 deposit the same run, in either order.

## Cause

A plain `deposit` was compared only with deposits of 0.2.0.

## Fix

The lab asks the command about a whole copy of a deposit that is searched (`lab/curators/whole_copies.rs`). That is a file with as many entries, with the deposit's sampled spectra, and with all its sampled peptides. `--beside` keeps both, and `--replace=NUMBER` keeps the new one.
The lab knows the command by its `User-Agent`, which 0.2.0 sent too. Plain HTTP still gives other bytes a new number.

At first one shared spectrum was enough, as it is for the watcher. The probe `own_table_of_unknown_masses_is_refused` then failed, whose two runs have the same peptides and one spectrum in common. So a file that has any spectrum to the last bit must have all.

## Tests

`the_command_is_asked_about_a_whole_copy_and_plain_http_is_not`, and the probes `copy_by_hand_is_a_second_deposit` and `commands_of_a_dropped_release_change_nothing`.

## What it cost, and what is left

The lab reads a new file from the command once more, or twice if a deposit has as many entries. A script that deposits copies on purpose needs `--beside`, which 0.2.0 lacks.
A part of a run, or another search of it, is no whole copy and is saved unasked. So are two copies that are sent at the same time, and a converted copy at a node that does not have the deposit's file yet.
