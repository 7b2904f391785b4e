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

First, the digits came from a table, and packed marks and the set of retired deposits were kept. After 1,500 deposits, that took a change from 42, 48 and 48 ms to 28, 32 and 31. It did not save the check.
[A second round](../work-for-each-change.md) took a change after 5,000 deposits from about 90 ms to 40. Part 1 of the check then [passed](../closing-checks-0.5.md#the-first-runs-at-the-checks-own-size), with a limit that fell only from 1,730 to 1,504.

## What is left

A change at a new lab costs 16 ms, so the cost still grows, about a third as fast. [That page](../work-for-each-change.md#what-still-grows) lists what is still linear.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Send and append only what is new.
