# JN10: After a restore of whole machines, an early upload gets the number of another receipt

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** If a lab's whole machines go back, a file that is sent in the first seconds gets a number that another receipt has. The contract says that a recorded number never changes its content. A gateway that restarts in that time also goes by the lab's word.

## Cause

The era opens before the gateways have reported what they saw.

## Proposed fix

Give no new number in a new era until the keepers have reported that lab's count.

## As the tester of suspected losses staged it

- **Promise.** SAVE-4, and the contract: "a recorded number never changes its content."
- **It takes** one restore of a lab's whole machine and the directory, and a sender that keeps trying, as `lab watch` does. No gateway has a fault.
- **What happens.** Two files have receipts for number 2, with no loss accepted. The lab is `damaged` only afterwards.
- **Fix.** Give no new number in a new era until the gateways that have checked in have had their doubts about that lab judged.
- **Probe.** `early_upload_takes_a_receipts_number.py`. The half about a gateway that restarts is shown by `gateway_covers_the_longer_history.py alike restart`: 40 of 40 answers are `complete` without the deposit, and none without `restart`. The gateway's file must keep that the lab is withheld.

## Tests

[`early_upload_takes_a_receipts_number`](../../checks/probes/storage/early_upload_takes_a_receipts_number.py) is expected to fail.
