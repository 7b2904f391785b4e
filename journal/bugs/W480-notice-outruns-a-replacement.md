# W480, W482: A node named a replaced deposit's retirement without its replacement

For some milliseconds, an answer could cover a lab with neither reading of a run. No release has these. They are what [W333's fix](W333-notice-hides-a-replaced-run.md) had left.

| Id | Found by | Cause | Fix |
|---|---|---|---|
| W480 | Seed 30,042,329 of the plan with notices | A node distrusted a notice only if it had the record of the replacement. Two nodes have that before it is published, so the third of a lab may not | A notice's new retirements count only once the node has the word of enough peers, asked after it came. That is the lease's argument, and costs a lab of three one round trip |
| W482 | Reading, for W480 | The thread that answers a leaf read the lease, and then the retirements. An event between the two gave it the old count with the new retirement. The simulation has one thread | The lease is a part of `Searchable`, and is published and read with it |

A notice could have carried the count of published deposits. But it is signed, and nodes of 0.4.0 pass it on.

## Tests

`a_node_that_has_missed_a_replacement_names_no_retirement_from_a_notice`. W482 has none: its window was a few instructions, and the two values can no longer be read apart.
