# S14: A full disk erased a deposit before its withdrawal was saved

It was found by the promise check (part 1, seed 70901), and staged by an independent tester of storage. 0.3.0 has it.

## How it shows

A withdrawal reaches the directory, but no node can write its ledger, so it gets 503. The node erases the file all the same. After a restore of the directory and a restart of the node, a deposit with a receipt is neither there nor withdrawn.

## Cause

The eraser trusted the ledger in memory. A power cut between the erasure and the write did the same, with no full disk.

## Fix

The ledger knows which of its withdrawals no write has saved yet, and the eraser leaves those. The discarder of unfinished replacements already waited for its marks. A context is erased by the very write that saves the withdrawal.

The directory is still told at once, since hits should stop even if a disk is full. So after that restore a gateway knows of a removal that no disk has, and the lab is `damaged` until its curator repeats the withdrawal or accepts its loss.
The probe was written before gateways could tell that. It now accepts the loss, and then still requires the deposit to be found.

## Tests

The lab's simulation checks at every erasure that the synced ledger has the withdrawal. The probe is `full_disk_erases_before_the_withdrawal_is_saved`.

## Cost

A withdrawal frees no room on a disk that cannot take the ledger's next write. `/healthz` says so, and the operator must make a little room first.
