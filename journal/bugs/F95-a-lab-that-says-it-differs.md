# F95: a lab with many retirements cost the gateway its whole list by refusing

Found by the reviewer of an earlier fix.

## How it showed

It was found in the review of [D10](D10-withdrawals-hid-a-healthy-lab.md) and [E6](E6-answers-repeated-every-withdrawal.md). A lab had retired 150,000 deposits, and refused every request.
If it said that it was ahead, each search took 12.7 ms of the gateway's CPU, against 4.3 ms. If it said that it was behind, it was sent 15 MB during 400 searches,
over links that all batches share. The probe is `checks/probes/operating/one_lab_says_that_it_differs.py`.

## Cause

To see whether a lab had named a retirement twice, the gateway sorted the whole list, while it held the lock of its view. A lab that did so could do it again for the next batch.
The gateway also took 0 for a deposit's number, which it would have listed in `coverage.retired`.

A catch-up hint had the whole list, and an honest lab that is behind is sent one every second too.

## Fix

The new numbers are looked up in the sorted list, and merged in only if all are new and none is 0. A hint has the latest 4,096 retirements, and the lab puts its own earlier ones before them.
The pin's checksum still decides whether the result is the gateway's list.

## Tests

`only_new_numbers_of_deposits_can_follow` and `a_hint_is_short_and_its_lab_has_the_rest` in `search`. Only the probe shows the time.

## Cost

The search protocol is version 14. A node that has missed over 4,096 retirements, and can reach neither a peer nor the directory, stays `behind`.
While a gateway takes a lab's word, each reply with new numbers still costs it a copy of that lab's list.

## Review

The probe passes, and nothing was found by reading. A wrong completion of a hint cannot give a wrong answer: the node uses it only if it begins with its own list, never saves it, and answers only a pin whose checksum fits.
The gateway now compares two lists by length and checksum, which a lab could fool only about its own deposits. Every sender of replies, also that of long ones in pieces, goes through `encode_up`, so none drops the list.
