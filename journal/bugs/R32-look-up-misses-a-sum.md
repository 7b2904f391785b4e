# R32: A look-up missed a peptide that was spelt as in its file

Found by an independent tester of the readers' fixes. It came from [the fix of R11](R11-modifications-get-wrong-names.md), and was never released.

## How it showed

A library had `K[+458.3259]DEFTYR`, with two TMT labels. A look-up of that text was complete, and found nothing.

## Cause

The readers take the sum apart, but the gateway kept it, so as to find the deposits of earlier releases. One peptide had two names, and only one was asked for.

## Fix

Where the two differ, the gateway asks for all forms of the sequence, and adds up the counts of both names. The answer gives today's name. No message between nodes changes.
To take the sum apart at the gateway alone would have hidden the earlier deposits.

## Tests

The probe `lookup_misses_a_sum_as_its_file_spells_it`.

## Cost

Such a look-up costs as much as one of a sequence. An earlier deposit's sum is still found only as it was saved, or by its sequence.
