# G41: Two replacements of one deposit both get receipts

An independent tester of the core found it.

**Promises.** SAVE-10 and BRIEF-3. `deposits.md`: "Of two replacements of one deposit, only the one that gets its number first is saved."

**How it shows.** No fault. Three requests with `replace=N` meet in a lab of two or three nodes: two new readings, and deposit N's own files, which get 200.
Both new readings get 201 with `"replaced": N`, and both are searched. In the probe, that was so for 5 of 150 races, and 0 of 150 with `control`.

**Cause.** N is kept after the first replacement was sent, and before the second. So the first is published beside N, and does not outrun the second, which withdraws N.
The first should get an error. But its upload looked only at whether N was withdrawn, and not at which replacement had done that.

## Fix

0.4.0 refused the first a receipt, and left both searched. Now [the directory commits only one](../one-entry-replaces.md), and none whose deposit has been kept since it was judged.

## Tests

The probe is `two_replacements_get_receipts`.

## Cost

None.
