# P60: The backup that the upgrade's last step asks for knows no keepers, if it is made at once

An independent tester of the operator's tools found it. It broke REMOVE-4 and REMOVE-8. Release 0.3.0 has no keepers.

## How it showed

A script ran `admin raise-level`, and copied the directory at once. A lab was revoked later, and that backup was restored while the gateways and aggregators were down.
The directory opened without them, and the revoked lab got a receipt. It showed in 4 runs of 4, and not after a pause of 1 s.

## Cause

The command returned when the level was committed. The first panel is written only after a keeper has heard of the level and spoken.

## Fix

`raise-level` waits until there is a panel, and every running gateway and aggregator has a seat. It does so too if the level had risen already, so a command that was cut short can be repeated.

## Tests

The quick test of the wait is `the_wait_for_seats_needs_a_panel_with_every_keeper_that_runs`. The probe `backup_right_after_raise_level_knows_no_keepers` tests the command.

## What it cost, and what is left

The command takes a few seconds longer. If a running keeper has no seat after 30 s, it exits with 1, although the level has risen. The command of 0.3.0 does not wait.
