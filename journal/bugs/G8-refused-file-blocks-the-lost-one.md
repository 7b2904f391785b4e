# G8: A `damaged` lab that has refused a file, and is restarted, no longer takes its lost one

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

A lab of one node is `damaged` for one deposit. A new file gets 503, and the node is restarted. The lost file then gets 503, "has not yet caught up ... start any that is down", although no node is down. Without the restart it mends the lab. `--accept-loss` ends this, and the refused file then takes the lost number. The guide does say "before any other".

## Suspected cause

The refused file stays in `log/`. At a start, `Settler::work_off_queue` (`lab/machine/settler.rs`) retries it for ever, and `is_open` stays false. Only a refusal by peers puts a file aside. It is next to [K61](K61-power-cut-gives-a-lost-number-away.md), but the directory does not restart.

## Leads

A start could put aside a file that the directory refuses because of a loss, as it does one that peers refuse. Nothing has been tried.

## Tests

The probe `refused_file_keeps_a_damaged_lab_from_its_lost_one` is expected to fail, and its control to pass.
