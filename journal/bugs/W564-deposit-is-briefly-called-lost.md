# W564: After a restore, a node can list a deposit as lost while its peer has the file

It is open. Seed 82,030,541 of `several_readings` shows it at 14b2d6fc.

Two nodes record two readings of one file, one before a restore and one after it. The second node takes the first one's record, and rejects its own file. It then gives way to the directory, and has its file back once its index has been checked. A fetch that comes in between is told that the file is lacking, so the first node lists the deposit as lost, and is `damaged`.

The deposit has no receipt, and nothing is erased. The node fetches again a second later, which should end it. The schedule stops before that, so we have not seen it do so.

A node should not say that it lacks a file whose record it has yet to hold against its log (`LabMachine::may_send`).

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Answer "not yet" until the file has been checked.
