# W492: A restoration gave back a replaced deposit's withdrawal without its replacement

Seed 39,015,008 of the plan with replacements found it. It needs a lab of two nodes and a restore, and no release has it.

## Cause

One node had not heard that a replacement was published. The other gave a restored directory the lab's marks, with the withdrawal of the old deposit, and fell silent. The first took that withdrawal in, and confirmed the lab alone.
Without a peer it publishes only what it knows to have been published. So the run had no reading until the peer was back.

## Fix

A deposit is withdrawn either with its whole run, which leaves a mark, or by the step that publishes its replacement. So a withdrawal without that mark proves the publication, and a node that confirms its lab publishes as far.

## Tests

`a_node_that_confirms_alone_gives_no_withdrawal_back_without_its_replacement`.
