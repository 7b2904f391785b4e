# U94: The command of 0.3.0 revives a run that was recorded with its origin

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. It is a gap in that fix.

## How it shows

The new command deposits a run at level 16, and it is withdrawn. The command of 0.3.0 sends it with a grown table. It exits with 0, and the run is searched.

## Cause

That command sends no `SpectraMesh-Converted-From`, so the lab has no origin to look up (`lab/curators/parse.rs`).

## Why 0.4.0 left it open

Nothing else in the upload names the run's file, and the withdrawn spectra are erased. To refuse every conversion of that command after a withdrawal would stop its ordinary work, so we did not build that. Upgrade the command.

## Since 0.5

A lab now refuses every change that a command of 0.3.0 or earlier asks for, except a restoration: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `commands_of_a_dropped_release_change_nothing` shows it.
