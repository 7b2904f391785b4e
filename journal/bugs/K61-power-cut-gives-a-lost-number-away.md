# K61: A power cut gives a lost number to a file that was refused

An independent tester of the fixes for restores found it. It is a gap in the fix of [K3](K3-forgetful-lab-is-covered.md), and did not come from it: 0.3.0 gives the number away at once. It is open.

## How it shows

A lab of one node is `damaged`, and refuses another file. It then restarts together with the directory, and the refused file gets the lost number.
The lab stays `damaged`, but a later copy of its disk no longer mends that: the file with the receipt gets another number.

## Suspected cause

`refuse_lost_number` guards only new deposits. The refused file stays on the disk, and a lone node that has just started records every such file as part of a restoration (`describe_to_confirm`).

## Leads

The directory cannot simply refuse that restoration. A later disk gives its records back in the same way, and one hash does not tell a part of those from other files. A lab that is refused would also stay unconfirmed.
So the node must know of the loss before it numbers a file that has no record. That has not been tried.

## Tests

`checks/probes/directory/power_cut_gives_a_lost_number_away.py` is expected to fail, and its control to pass.
