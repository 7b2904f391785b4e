# L3: A resumed run with a filter ignores a corrected context

Found by an independent tester of clients.

## How it shows

`identify --where origin=clinical` ends at its budget, and the deposit is corrected to `synthetic`. The resumed run has 300 clinical matches from it, and searches its other 300 spectra without it. There is no `uneven_coverage`.

## Cause

`client/src/identification/checkpoint.rs` and `summary.rs` compare only counts and retirements. The coverage says nothing of corrections.

## Fix

At level 16 a lab gives a **mark**, which is a hash of the numbers of the deposits that a filter keeps (`Work::FilterMarks`, `POST /v1/filter-marks`). `identify` asks for the marks before each try, after it,
and after `--variants`, and keeps them in its checkpoint. It searches again every batch that covered a lab whose mark has changed. A lab with new deposits is asked once more with `as_of`, so those cost no batch.
The page had the same bug. It now does the same when it goes on, and calls a run uneven if a mark has changed by its end.

A resumed run is uneven, and the command warns, if it has no pair of marks for a lab. That is so at level 15, and for a lab of 0.3.0.

| Option | Why not |
|---|---|
| Ask again about the deposits of the saved hits | It misses a rival's deposit, and one that has begun to match |
| Never resume a filtered run | One that exceeds the budget would never end |
| Count corrections in the directory | Contexts lie in names there, and nothing else in its state may depend on a name |
| A version in every reply | A leaf of 0.3.0 rejects a search's reply with a count, and a lab that is ruled out sends no reply |
| A version of all a lab's contexts | Any correction would cost the whole run's budget again, though the filter keeps the same deposits |

## Cost

A filtered run takes two or three more spectra of each lab's budget for each try, and one more for each check after a new deposit. Marks are not free, since they tell whether a lab has any deposit with some context.

## What is left

`search`, `lookup --fasta` and Python never resume, and ask for no marks. If a correction comes while one of them runs, each batch is exact for its own moment, but the run is not called uneven.
A correction that is undone between two checks goes unnoticed, and so does one at a lab that missed a check of an unbroken run.

## Tests

`resumed_identify_ignores_a_corrected_context.py`, the tests in `client/src/corrections.rs`, and for the command and the page
`test_a_resumed_run_searches_again_after_a_correction_but_not_after_a_new_deposit`.
