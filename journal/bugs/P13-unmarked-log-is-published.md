# P13: Another lab's `log/` from 0.3.0 is published as the lab's own

One lab's backup was restored into another's `log/` by mistake. A `log/` of 0.3.0 has no mark of its owner, so its spectra were searched under that lab's name and policy.

## Fix

[Only a request numbers a file](../only-a-request-numbers.md). The other lab's files are set aside, and `lab deposits` lists them.

## Tests

The probe `unmarked_log_of_another_lab_is_published`. The lab's simulation fails whenever a file is numbered unasked.
