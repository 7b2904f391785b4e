# W130: An earlier upload is erased although its record is on its way

The lab's simulation found it. No release has it. A replacement's record got no reply, and a repeat of it was refused, which set the file aside at once. A third upload of other entries then had that file erased. The deposit was published with no file.

## Fix

An upload has a file erased only after the time in which its record could arrive, and after a read of the directory (`lab/machine/requests/discarding.rs`). Until then it gets 503.

A node that has just restarted need not wait for a record that its last run sent ([JN36](JN36-restarted-node-forgets-a-record.md)).
