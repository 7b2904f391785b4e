# W572: After a loss, a library got a new number beside a copy of its scans

It was what [W571](W571-restore-doubles-a-library.md) left, and the tester of suspected losses staged it.

## How it showed

A restore gave a library's number to a new export of it, in a lab that had had a loss. The first file then turned up, and the node gave it a new number by itself. A `complete` answer had each scan twice.
In the simulation, a node likewise adopted a file whose scans the lab had withdrawn, if the withdrawn deposit's file had been lost.

## Cause

A node adopted a file that had lost its number, unless a search of its own found a rival. That was a second judgement of copies, which had to guess what the file's sender had been asked.

## Fix

No file is adopted unasked. It is set aside, and `lab settle --adopt` asks the usual questions. The search for rivals, its marks and its action are deleted.

## Tests

`displaced_library_is_searched_beside_its_copy`, and the simulation's `set_aside.rs` and `answers.rs`. [Several tests](../changed-tests.md) that expected an adoption now ask for it.

## Cost

A deposit whose number has gone to another file waits for its curator. If it had a receipt, the lab has been `damaged`, unless its tips went back too and no gateway had seen it. This undoes the convenience of [W486](W486-displaced-file-waits-needlessly.md).
