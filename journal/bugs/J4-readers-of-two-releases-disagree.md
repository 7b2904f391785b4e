# J4, J16: The readers of two releases disagree under one revision

Both came from [correcting the readers between two levels](../readers-between-levels.md). J4 ended with [dropping 0.3.0](../dropping-0-3-0.md). An independent tester of those fixes found J4. J16 is what [the fix of J6](J5-deposit-of-030-is-not-restored.md) left.

| Id | How it shows | Cause |
|---|---|---|
| J4 | A deposit is replaced at a new node, and loses its decoy. The same request at a node of 0.3.0 replaces it again, and the decoy is back. That node's receipt even advises it | 0.3.0 takes every other reading of a file for an earlier one |
| J16 | A lost run whose table is now read otherwise or refused is not restored by today's command. Nor is a converted library that is now refused, or whose deposit was itself a replacement | The readers of identifications keep no rules of 0.3.0. The command tries a library's old reading only after the lab has named its sources |

The last two cases of J16 held for 0.4.0 too. It was fixed [together with K11](K11-old-run-is-not-restored-from-its-files.md).

## What was considered for J4

| Option | Why not |
|---|---|
| Raise the revision | It would not help. With `--replace`, 0.3.0 replaces whenever the entries differ, and does not look at the revision |
| Refuse the first replacement while the lab has an old node | The decoys would stay all the same, and a file that a new node deposited first could still be replaced by an old one |
| Undo the readers' fixes | Every lab would go on saving decoys, which is worse |

## Tests

`run_of_030_with_joined_tables_is_not_restored.py` and `refused_or_replaced_deposit_of_040_is_not_restored.py` have the three cases. `nodes_of_a_dropped_release_are_refused.py` shows that no node of 0.3.0 takes part in a lab.
