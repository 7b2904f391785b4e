# G16: `lab watch` publishes a file that was deleted while the lab was down

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

While the lab is down, a file is put into the folder and deleted again, 8 s before the lab returns. It is then deposited and searched.

## Suspected cause

`cli/commands/lab/watch/sending.rs` reads the file and then waits for the lab. Afterwards it reads the answers again, but does not repeat `is_unchanged`.

## Leads

The watcher could repeat `is_unchanged` after it has waited for the lab. Nothing has been tried.

## Tests

The probe `watch_sends_a_file_that_was_deleted` is expected to fail, and its control to pass.
