# F635: `up` cannot resume a filling that an earlier release began

Found by a tester of the fix of [F601](F601-up-erases-a-restored-log.md), which caused it. It is open. That fix stays, since F601 erased real deposits.

## How it shows

An earlier release's `up` is interrupted while it generates a lab's spectra. This release takes the half-filled lab for a restored backup, and never becomes ready. No real deposit is lost.

## Cause

Earlier releases left no mark of an unfinished filling.

## Fix

None has been tried. Empty that lab's data, and remove `nodes/LAB/prefilled`.

## Tests

`probes/up_cannot_resume_an_earlier_filling.py` is expected to fail. The tester ran the earlier binary. The probe removes the mark instead, so that it needs only one.
