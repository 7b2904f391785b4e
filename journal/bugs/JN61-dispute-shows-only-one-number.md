# JN61: In a dispute, the operator sees only the first number that differs, and can keep the wrong history

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

In a dispute the operator sees only the first number that differs, and cannot change the choice. If both files had a receipt for it, the wrong side is easily kept, as in seed 12220413, and the other side's receipts lose their numbers. Two histories that never meet are not found at all.

## Cause

`lab settle` shows one number, while the simulated operator counts all receipts.

## Proposed fix

Show both histories whole, with their dates and counts.

## Tests

The probe `dispute_shows_only_its_first_number` is expected to fail. The lab's history has three files and the directory's has one. Neither `lab deposits`, `status` nor `/healthz` names or counts the lab's later files. In the control each history has one file, and both are named. The probe does not stage two histories that never meet.
