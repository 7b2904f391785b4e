# F1430: the simulated operator counted a receipt for a side that had forgotten it

Found by the lab's simulation, in seed 31,425,637, as "a saved deposit is lost". The fault was in the simulation. The product is unchanged.

## How it shows

1. A lab of three nodes saves the files A, B, C and D as deposits 1 to 4.
2. The directory and all three disks go back, to where only A has a number. The checker gives up the other receipts.
3. The lab records A, C, B and D. So D is deposit 4 again, and gets a new receipt.
4. All three disks go back once more, to copies from the abandoned history. They have A, B and C. The file D is now on no disk, and the directory still has its record.
5. The lab is `damaged`, disputes number 2, and changes nothing, as it should.
6. The simulated operator keeps the ledger's side. The directory drops its records from number 2 on, and number 4 goes to another file.

The spectra of D were destroyed by step 4, which is beyond the promise of one unrepaired disk in a lab. Its record would have stayed if the operator had kept the directory's side.

## Cause

The operator chooses the side that keeps more receipts, and the ledger's in a tie. It counted them in every history that the directory had ever had.
The first history once had D as deposit 4, so the ledger's side was credited with a receipt that no ledger had.

## Fix

The operator counts receipts only in what the directory and the ledgers have now. No assertion changed.

A real operator could choose as the old one did, because the only receipt for number 2 names B. The manual's last step, to compare the list with all receipts, then shows that D must be deposited again. It gets a new number.

## Tests

`an_operator_counts_no_receipt_for_a_side_that_has_forgotten_it` stages the scene. With the old operator it fails with the seed's message.
