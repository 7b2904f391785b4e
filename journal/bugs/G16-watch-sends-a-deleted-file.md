# G16: `lab watch` publishes a file that was deleted while the lab was down

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it shows

While the lab is down, a file is put into the folder and deleted again, 8 s before the lab returns. It is then deposited and searched.

## Cause

`cli/commands/lab/watch/sending.rs` read the file and then waited for the lab. It sent its private copy whatever had become of the file, which had been the cure for half-written uploads.

## Fix

The watcher looks at the run and its table again once the lab has answered, and every 200 ms for as long as it is sending or retrying. It breaks the upload off if either has changed or gone, and says so if the run is gone.

## Tests

`a_file_that_is_cut_and_deleted_while_its_upload_waits_is_not_sent`, and the probe `watch_sends_a_file_that_was_deleted`. The test replaces one that played the same scene, and required the deleted file to be published whole.

## What it cost

A file must stay in the folder until its receipt is printed. One that a script moves away sooner is not deposited. A file that is deleted after its last byte has left is still saved, and must be withdrawn.
