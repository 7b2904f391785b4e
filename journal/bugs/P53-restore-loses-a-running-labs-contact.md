# P53: A restore lost the contact of every lab that had joined since the backup

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

The lab came back with an empty contact, and an invitation with its own contact was refused.

## Cause

The sealed record of a membership had no contact.

## Fix

It has one now, which fills an empty contact. That costs the keepers its bytes. Level 15 has no such record. If a lab has had several contacts since the backup, any of them may come back. `a_lab_that_a_restore_forgot_comes_back_with_its_contact` is the quick test.

## Tests

The probe `restore_loses_a_running_labs_contact`.
