# S40: A lab that knows that it is damaged still vouches for itself

An independent tester of the core found it. It was a gap in the fix of K3.

## How it showed

A gateway was cut off while a lab saved one deposit and withdrew another. The lab and the directory went back to a backup, and another gateway had the loss recorded.
The first gateway then reached the aggregators, but not the directory. It covered the lab, with the withdrawn deposit and without the saved one, while the lab's `/healthz` said that it was damaged.

## Cause

Only a gateway's own read of the directory withheld the lab. The lab's nodes told their operator of the loss, and went on vouching.

## Fix

`chores/losses.rs` hands the machine what it reads, and keeps asking while the machine knows of an open loss. Such a node is damaged, and vouches for nothing.

## Tests

The simulation's `a_lab_vouches_for_nothing_while_its_loss_is_open` fails without the fix. The probe is `damaged_lab_vouches_for_itself`.

## Cost

A node vouches again only when it has read that the loss is mended or accepted. It asks once a second.
