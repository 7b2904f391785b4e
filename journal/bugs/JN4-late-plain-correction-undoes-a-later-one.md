# JN4: A late correction brings a removed disease back

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One delayed request, by plain HTTP.** A `PUT` of a context that was held up undoes a later, confirmed correction. The page of promises says that "no earlier or failed write undoes a confirmed correction".

## Cause

`SpectraMesh-Context-Version` is optional, for the sake of programs of 0.3.0, which are refused now (`crates/lab/src/curators/context.rs`).

## As the tester of suspected losses staged it

- **Promise.** "No earlier or failed write undoes a confirmed correction."
- **What happens.** A plain `PUT` lies in a paused node's socket. Its repeat and a later removal of the disease get 200 at another node. The node wakes, and hits show the disease.
- **Cause.** `SpectraMesh-Context-Version` is optional (`crates/lab/src/curators/context.rs`).
- **The tester proposed:** Answer 428 without it. The probe's client then sends it.

## Fix

A correction without the version gets 428 once the context has been corrected. So does a replacement that would change it. See [the rule for changes](../named-and-seen.md).

## Cost

Such scripts must send the version. Contexts from before level 17 count as corrected.

## Tests

- [`late_plain_correction_undoes_a_later_one`](../../checks/probes/removals/late_plain_correction_undoes_a_later_one.py)
- [`late_plain_request_undoes_a_later_one`](../../checks/probes/removals/late_plain_request_undoes_a_later_one.py)
- `a_plain_correction_is_taken_only_while_the_context_is_the_first` in `crates/cli/tests/custody/late_changes.rs`
