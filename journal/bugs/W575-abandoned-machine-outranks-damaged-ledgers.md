# W575: One abandoned machine can take receipts' numbers from two damaged ledgers

It is open. Seeds 80,550,082 and 80,669,298 of `outlast_their_records` show it at 14b2d6fc, and 60,104,652 of a denser plan did earlier. So does 82,046,231, at ab089638.

## How it shows

A lab of three has had a loss, and has given the lost numbers to other files. Then three things happen together:

- The directory goes back to before those numbers.
- Two nodes lose the same later record from their ledgers.
- The third starts on a whole machine, with its tip, from the history that was given up.

The two drop the records that they still have, and the third's history stands. The lab is `damaged` until its curator accepts the loss. The two nodes' files then get new numbers by the usual rules, so their receipts' numbers are wrong. Compare `lab deposits` with your receipts, by digest.

## Cause

A node that has just started knows what is published only from its tip, which has one hash of the whole list. A ledger that has lost its end cannot check that hash, so it takes none of its records for published. The third node's tip fits its ledger. In `Claim::outranks`, a published record wins against one that is not known to be, even one of a later era.

## What would mend it

The two ledgers show the later era, and their tips count that far, so this is no inherent limit. A node could tell its peers its tip's count, and the lab could then ask its operator as in any dispute. That changes a message and the rule by which every restore picks a history, and we have not tried it.

## Tests

`an_abandoned_machine_does_not_outrank_two_damaged_ledgers`, in the simulation's `open_bugs.rs`, is expected to fail.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. A node tells its peers its tip's count and era, and no earlier era wins without the operator.

## As the tester of suspected losses staged it

- **Promise.** SAVE-4, and "the mesh refuses rather than guesses".
- **It takes** just what the page says. The two ledgers are cut before their last record.
- **What happens.** Before anybody has accepted a loss, number 2 is the abandoned file, with no dispute. After the acceptance, the file with the receipt for 2 is deposit 3, which another receipt names. That other file is not searched.
- **Cause.** `Claim::outranks` in `crates/lab/src/machine/quorum.rs`.
- **Fix.** No record of an earlier era outranks one of a later era without the operator.
- **Probe.** `abandoned_machine_takes_receipts_numbers.py`

[`abandoned_machine_takes_receipts_numbers`](../../checks/probes/storage/abandoned_machine_takes_receipts_numbers.py) is expected to fail.
