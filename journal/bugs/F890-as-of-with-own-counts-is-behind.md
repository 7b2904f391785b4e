# F890: `as_of` with a gateway's own counts finds healthy labs `behind`

Found by the promise check, in seeds 756871 and 133987. It came with 3d868b06, which put a hash into each pin, and was in no release. It costs only coverage, and the answer names the labs.

## How it shows

A gateway cannot read the directory, and labs go on depositing. It covers a lab at a count that the lab has named. A batch with `as_of` and that very count, sent to the same gateway a moment later, lacks the lab as `behind`.

It was staged with three far labs, a gateway that was cut off from the directory, three curators at each lab and eight clients, for 20 s. Each client searched, and at once asked again with `as_of`. Each build was run once.

| Build | Labs asked for | `behind` |
|---|---|---|
| 0ddfebd2 | 1,089 | 238 |
| 0.2.0 | 1,098 | 0 |

## Cause

This comes from reading and from the record. `View::note_ahead` takes a lab's word only if the view still has the history to which the batch was pinned, or already has the named one. Batches overlap, so another may have moved the view to a history in between.
In the record, one answer brought the view to 1,088. A batch that had gone out before that then came back with 1,089, and the client was told so, but the view dropped it. Release 0.2.0 took the higher count.
A later batch or the next refresh mends the view. In the check, the three batches that showed it came within 0.13 s of their counts.

## Fix

The view also takes the lab's word if its entry lies between the pinned history and the named one, and has the pin's retirements. The entry is then just what the lab has vouched for, so it mixes no two histories.
Its finder proposed that, without the lower bound. With the bound, `a_labs_word_on_one_history_is_not_added_to_another` holds unchanged.

That was not all. The promise check showed it three more times, in seeds 9101 to 9103. The view still dropped a lab's word if an overlapping batch had brought a retirement, even one that the lab named again.
It now takes the word if that has all of the entry's retirements. We did not trace the three, so that cause is a guess, and a second rule makes the guess needless:
a lab that must vouch is asked about a count in `as_of` that the view lacks. It searches that count if it knows it to be published. So no state of the view makes a lab `behind` for a count that it has given.

## Tests

`checks/probes/freshness/as_of_own_counts_is_behind.py` is the staging above. With the fix, none of 1,089 labs was `behind`, in one run of a debug build. `a_labs_word_overtakes_a_shorter_one_unless_that_has_retired_more` has the rule.
`a_labs_word_overtakes_one_that_has_named_the_same_retirement` and `without_a_directory_the_lab_says_whether_it_has_the_count_of_as_of` have the two later rules, and each fails without its own.
