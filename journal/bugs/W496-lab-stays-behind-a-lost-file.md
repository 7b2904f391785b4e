# W496, W497: A lone node that had lost an unpublished file could stay behind

Neither lost anything that was confirmed.

| Id | Seed at e8c0a13a | What happened | Fix |
|---|---|---|---|
| W496 | 43,074,429, with corrections | The disk went back while two replacements were recorded and unpublished, and the predecessor of the second was being withdrawn. That withdrawal waited for the second, which waited for the lost file of the first. The lab stayed out of the answers, and gave no list of what to send again | `begin_list` had its own test of whether the node still looks for a file, which counted a withdrawn one. It now uses that of uploads, `is_refilling` |
| W497 | 43,018,114, with the plain plan | A file was damaged while its record was on its way. The upload was refused, and the node did not learn of the record until it next read the directory | If the directory gives a number which the ledger lacks at the end of that turn, the node reads it. That holds however the commit has ended, and costs a sound deposit nothing |

## Tests

The scenes of `simulation/catching_up.rs`. Both fail without their fixes, and both seeds pass with them.
