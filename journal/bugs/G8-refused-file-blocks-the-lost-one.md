# G8: A `damaged` lab that has refused a file, and is restarted, no longer takes its lost one

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it showed

A lab of one node is `damaged` for one deposit. A new file gets 503, and the node is restarted. The lost file then gets 503, "has not yet caught up ... start any that is down", although no node is down. Without the restart it mends the lab. `--accept-loss` ends this, and the refused file then takes the lost number. The guide does say "before any other".

## Cause

The refused file stays in `log/`. At a start, the settler retried it for ever, and new deposits wait for the settler.

## Fix

The settler puts aside a file that is refused for the sake of a lost number, and tries it again every 3 s. [K61](K61-power-cut-gives-a-lost-number-away.md) has the rule for which file gets such a number.

## Tests

The quick test is `a_refused_file_neither_gets_a_lost_number_at_a_start_nor_keeps_the_lost_file_out`, and the probe is `refused_file_keeps_a_damaged_lab_from_its_lost_one`.

## Cost

Each refused file is read again at each try, until the loss ends.
