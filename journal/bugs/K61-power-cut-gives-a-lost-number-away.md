# K61: A power cut gives a lost number to a file that was refused

An independent tester of the fixes for restores found it. It is a gap in the fix of [K3](K3-forgetful-lab-is-covered.md), and did not come from it: 0.3.0 gives the number away at once.

## How it showed

A lab of one node is `damaged`, and refuses another file. It then restarts together with the directory, and the refused file gets the lost number.
The lab stays `damaged`, but a later copy of its disk no longer mends that: the file with the receipt gets another number.

## Cause

`refuse_lost_number` guarded only new deposits. The refused file stays on the disk, and a lone node that has just started records every such file as part of a restoration.

## Fix

A node asks for its lab's losses with its first read. It then goes by the directory's own rule, `Losses::admitted`: files without a record get lost numbers only if together they give the hash that a gateway has seen. The others wait.
The directory could not simply refuse that restoration. A later disk gives its records back in the same way, and one hash does not tell a part of those from other files.

## Tests

The quick test is `a_refused_file_neither_gets_a_lost_number_at_a_start_nor_keeps_the_lost_file_out`, and the probe is `power_cut_gives_a_lost_number_away`.

## Cost

A start makes one more call to the directory, beside the others.
