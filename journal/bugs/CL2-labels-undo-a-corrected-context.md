# CL2, US1, SU6: `lab watch --keep-unidentified` undoes a confirmed correction of a context, and shows removed fields again

Found in 0.5.0 by the tester of the clients (CL2), and by a trial as a new user (US1), and by the tester of suspected losses (SU6).

## CL2, as the tester of the clients saw it

- **Promise.** context.md: "Depositing a file again gives it a context only if it has never had one. So an old script cannot undo a correction." CON-2 and CON-3: a confirmed correction is used from 10 s on, and sending the file again undoes none.
- **It takes** plain use: `lab watch --keep-unidentified` with any context flag or `--sdrf`, a correction by `lab context` while the run has no labels, and then the run's table.
- **What happens.** The watcher replaces the deposit unasked, and gives the replacement the flags that it was started with, before the correction. `origin=synthetic` is `clinical` again, the `disease` and `country` that the curator had removed are shown to every researcher again, and `--where origin=clinical` returns the standard. Nothing says that a correction was lost. The exception for "a replacement that is given a context" was written for a curator's own `--replace`; here nobody gave a command after the correction.
- **Cause.** `Verdict::AddLabels` in `crates/cli/src/commands/lab/watch/sending.rs` sends `replace=known` with `prepared.context`, which `Selection::try_to_convert` (`crates/cli/src/depositor/mod.rs`) fills from the flags. A given context wins over the old deposit's.
- **The tester proposed:** Send an automatic replacement with no context (and no `Not-Inherited`) if the old deposit has ever had one, so that the lab's inheritance applies, also to a correction that comes during the upload.

## US1, from a trial as a new user

- **Steps.** `lab watch FOLDER --keep-unidentified --disease Ebola --country Kenya` deposits a run. Then `lab context N --disease "" --country Uganda`. Then the run's table comes into the folder.
- **Expected.** The labelled deposit keeps the corrected context.
- **Got.** The watcher replaces the deposit unasked, with `Ebola, Kenya`, and `seen` shows that to researchers. The receipt prints the context, and does not say that it changed.
  It also goes the other way: a watcher that was restarted for the next batch turned an earlier run's `healthy, Kenya, 2026-11` into `Ebola, Uganda, 2026-12` when its table came.
  A replacement by `lab approve` brings a removed disease back too.
- **Breaks.** context.md: "So an old script cannot undo a correction", and "A deposit that `--replace` makes keeps the old context, unless you give another". Nobody gave another for this run, and nobody asked for `--replace`.
- **Cause.** `deposit` in `crates/cli/src/commands/lab/watch/sending.rs` sends `Verdict::AddLabels` as `Replace::Known` with the watcher's present flags, which the lab takes for a new context.

## SU6, as the tester of suspected losses saw it

- **Promises.** CTX-3, `context.md`: "an old script cannot undo a correction", and "No earlier or failed write undoes a confirmed correction."
- **It takes** `lab watch --keep-unidentified` with a context, by flags or by `--sdrf`, and a correction between a run's deposit and its table. That gap lasts as long as the search, and may be days.
- **What happens.** The curator removes a disease, with exit 0. The table comes, and the watcher replaces the deposit without asking. It sends its standing context as a new one, so hits show the disease again. The corrected context is erased with the old deposit. Nobody gave a command after the correction.
- **Cause.** `Verdict::AddLabels` in `crates/cli/src/commands/lab/watch/sending.rs` sends the same `Prepared` as a first deposit, and a replacement that is given a context inherits none.
- **The tester proposed:** Send no context with `AddLabels`, so that the replacement inherits it. If the sheet's row has changed since the first deposit, send only the fields that changed.

## Fix

The lab gives a watcher's context only to a run that has never had one. It decides that as it makes the record, so a correction during the upload stands too.

## Cost

A row of the sheet that has changed since the run's first deposit needs `lab context`.

## Tests

- [`labels_undo_a_corrected_context`](../../checks/probes/watch/labels_undo_a_corrected_context.py)
- [`late_labels_undo_a_corrected_context`](../../checks/probes/watch/late_labels_undo_a_corrected_context.py)
- [`watch_undoes_a_correction_when_the_table_comes`](../../checks/probes/watch/watch_undoes_a_correction_when_the_table_comes.py)

The last probe also takes `sdrf`.
