# W500: A lab's work for each change grows with its history

## How it shows

The promise check's curators make five changes a second at each lab, half of which end in a withdrawal. That is 300 times the main job's rate. After 2,000 deposits, those changes alone took nearly three cores for twelve nodes.
On so few cores the mesh's limit fell from 466 batches a second to 9, and searches were refused. No answer was wrong. This is why [the check outgrew its own limit](../promise-checks-limit.md).

## Cause

A profile of 141b03b0, after about 1,500 deposits at each lab, gave these shares of the mesh's CPU. Each is linear in a lab's deposits or withdrawals.

| Work | Share | When |
|---|---|---|
| Writing the whole ledger anew | 12%, of which 7.6 for digits in hexadecimal | A deposit with a context is withdrawn |
| Hashing every mark, to send or to recognise it | 9% | Two nodes differ in one mark |
| Sorting the retired deposits | 4% | Every event, while anything waits to be erased |
| Comparing all marks with the directory's, and making the tip | 4% | Every change |
| Comparing the index of unidentified spectra with all deposits | 2% | Every change |

## What is mended

The digits come from a table, packed marks are kept, and so is the set of retired deposits. These are the milliseconds of CPU for a change, at a lab of two nodes after 1,500 deposits, by turns on five busy cores. The three were not timed apart.

| Before | After |
|---|---|
| 42, 48, 48 | 28, 32, 31 |

## What is left

The cost is still linear. The ledger's contexts need a file of their own, and peers should exchange only the marks that differ.
