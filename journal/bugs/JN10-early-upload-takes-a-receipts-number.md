# JN10: After a restore of whole machines, an early upload gets the number of another receipt

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** If a lab's whole machines go back, a file that is sent in the first seconds gets a number that another receipt has. The contract says that a recorded number never changes its content. A gateway that restarts in that time also goes by the lab's word.

## Cause

The era opens before the gateways have reported what they saw.

## As the tester of suspected losses staged it

- **Promise.** SAVE-4, and the contract: "a recorded number never changes its content."
- **It takes** one restore of a lab's whole machine and the directory, and a sender that keeps trying, as `lab watch` does. No gateway has a fault.
- **What happens.** Two files have receipts for number 2, with no loss accepted. The lab is `damaged` only afterwards.

## Fix

In an era in which a node has reported a restore, a replica holds a call for a new number until the lab has been confirmed for 5 s (`replica/early_numbers.rs`). By then each running gateway has had its doubts judged. The call waits and is not refused, so a deposit that comes early only takes longer. A gateway that restarts meanwhile withholds the lab, by the fix of [W563](W563-gateway-trusts-the-longer-history.md). If no gateway that saw the deposit runs in those seconds, the number can still be given again, which is [K56](K56-loss-that-no-gateway-saw.md).

## Cost

After a restore, a lab's first deposit takes up to 5 s longer. So does one in the first 5 s of a replica that starts in that era.

## Tests

`after_a_restore_a_new_number_waits_for_what_the_gateways_have_seen`, and the probe `early_upload_takes_a_receipts_number`.
