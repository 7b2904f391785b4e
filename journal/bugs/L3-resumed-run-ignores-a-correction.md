# L3: A resumed run with a filter ignores a corrected context

Found by an independent tester of clients. It is open.

## How it shows

`identify --where origin=clinical` ends at its budget, and the deposit is corrected to `synthetic`. The resumed run has 300 clinical matches from it, and searches its other 300 spectra without it. There is no `uneven_coverage`.

## Cause

`client/src/identification/checkpoint.rs` and `summary.rs` compare only counts and retirements. The coverage says nothing of corrections.

## Leads

A correction during one unbroken run should show in the same way, and so should a resumed run on the page.

Three ways to mend it in the client alone were weighed, and none was built. Asking again about the deposits of the saved hits misses a rival's deposit, and one that has begun to match.
Never resuming a filtered run keeps one that exceeds the budget from ever ending. Calling every such run uneven is only a warning.
The coverage of a filtered answer needs a version of each lab's contexts, which `is_outdated` could compare as it does retirements.
Contexts come to a gateway only with the hits, so the labs would have to send that version. That is a change of the wire, and was not tried.

## Tests

`resumed_identify_ignores_a_corrected_context.py` is expected to fail.
