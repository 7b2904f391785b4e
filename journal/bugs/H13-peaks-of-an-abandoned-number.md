# H13: After a restore, `/v1/peaks` gave another file's peaks

An independent tester of the core found it. Release 0.3.0 has it.

## How it shows

A node of three records a file as deposit 2, and is cut off before that is published. The directory is restored, and the peers give number 2 to another file. The peaks of that file's hits are then those of the first.

## Cause

A fetch names only a number, and the node showed any that it had indexed.

## Fix

A node shows peaks only of deposits that it knows to be published, since only such a number never changes. Otherwise the fetch gets 503.

## Tests

The probe `peaks_of_an_abandoned_number_are_shown`.

## Cost

Just after a receipt, a node that has not yet heard of the publication gives 503 for that deposit.
