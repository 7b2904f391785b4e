# F25: `follow` lost matches after a restore that it had not seen

Found by a developer, while fixing another bug.

## How it showed

It was found by reading, beside B6. If a lab and the directory go back to a backup, and the lab's count has grown back by the next round, `follow` never
searches the deposits that got old numbers. A resumed `identify` keeps the matches of the deposits that had them before.

## Cause

An answer gave only counts. The gateway knew the directory's era, and did not pass it on.

## Fix

An answer's coverage has the `era`. `follow` and a resumed `identify` search a batch again if it is from another era, and answers of two eras are not united.

## Tests

`a_number_that_was_given_again_between_two_rounds_is_searched_again` in `federation/follow.rs`, `answers_of_two_eras_are_not_united` in `union.rs`, and
`a_resumed_run_forgets_a_batch_whose_deposits_a_restore_has_lost` in `checkpoint.rs`.

## Cost

An answer has one more field. An era also begins when most replicas restart and lose nothing. That, and the upgrade to this release, costs one search of all
deposits and its budget.

## Review

`--after` and `--as-of`, of `search` and `identify` and in Python, had the same mistake, and a run's summary lost its era. Now `--after` first asks for the era, and searches
all deposits if it is another. `--as-of` warns. A run whose batches are of two eras is uneven. The tests are `a_saved_search_is_not_taken_for_one_of_the_deposits_that_got_its_numbers`
and `test_the_counts_of_another_era_are_not_trusted`. It costs `--after` one more request, which spends no budget. Bare counts, given to Python or the API, have no era.

That change also set aside counts that were written by hand, with a false warning, though nothing had restarted. A file with neither an era nor options is now taken on trust,
as in Python (`bare_counts_are_of_no_other_era`). Restarting the replicas one by one kept the era, and `--after` its counts.

That last rule was tried against a real mesh with five files. A saved search was trusted with its own era, and not with another or with none. Bare counts were trusted, unless they named another era.
A gateway's raw answer from before this release looks like bare counts, and is trusted like them.

Searching everything again after a mere restart was a bug of its own, and has ended: see [F117](F117-restart-made-clients-search-everything.md).
