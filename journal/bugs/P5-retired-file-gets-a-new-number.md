# P5: A ledger that gives way forgets a retirement, and the file is searched under a new number

It was found by an independent tester of the operator's tools. It is open.

## How it shows

The lab and the directory go back, and the gateways lose their disks. Number 2 goes to another file. The lab's later disk then comes back, with `retired 2` in its ledger. About 10 s later the retired file is deposit 3, and gives hits.

## Suspected cause

`truncate` in `lab/machine/ledger.rs` drops retirements, which it holds by number.

## Leads

Withdrawals are held by digest, and retirements could be too.

## Tests

`checks/probes/removals/retired_file_gets_a_new_number.py` is expected to fail, and its control to pass.
