# Only a request numbers a file

## The problem

Up to 0.4.0 a node numbered every file that it found in its log, at any later time. That finished interrupted uploads, and brought a lab back from a backup of `log/`.
It also published another lab's files ([P13](bugs/P13-unmarked-log-is-published.md)), gave files other deposits' numbers ([P58](bugs/P58-restored-log-takes-lost-numbers.md)) and let refused uploads take lost numbers (G8, K61).
Most rules about late replacements existed because an abandoned one could get its number days later.

## The options

| Option | Outcome |
|---|---|
| Finish, from memory, the uploads whose request gave up in this run | Not built. It keeps the late replacement, and the rules for files that a peer has no room for. A client retries anyway |
| Number nothing unasked | Not enough. A ledger that loses a dispute gives up numbers that have receipts, and a crash at that moment would leave those files unsearched for good |
| The same, with three kinds of order to adopt | Chosen. A curator gives one with `lab settle --adopt`, a generator with the file `generated`, and a ledger with a mark for each number that it gives up |

A lab that is restored from `log/` alone, beside a restored directory, must not be covered without those files.

| Option | Outcome |
|---|---|
| The node does not confirm the lab until its curator decides | Not built. Gateways find their own loss only after the confirmation, so the curator would have to accept twice. `status` and `admin accept-loss` would know nothing of it |
| The node records a loss, as a gateway does, before it confirms | Chosen. The loss has a count and no hash. All else exists: the lab is `damaged`, the numbers go to no other file, and a later disk or one command ends it |

The directory used to take no loss from a lab, so that a lab could not fill its state. It now takes them from a lab with fewer than 512 such records.

## A power cut must need nobody

A power cut also leaves files without a number beside a restarted directory. The ledger's line `joined` tells the two apart: a new ledger lacks it until the directory has been read, and a damaged one is read without it.
A node takes no upload and no copy before that line is on its disk. The simulation fails any schedule that needs an operator without a lost disk.

We first let every check of a file renew its 15 s of waiting for a request. Looking at a file that was set aside then woke it again, and about half of all schedules never came to rest.

## What it costs

An upload that got no receipt now rarely appears by itself, and its file stays until somebody sends it again or erases it.
A node that has an old leftover file, and whose ledger is damaged in the same power cut that restarts the directory, needs its curator although nothing was lost.
