# F499: after a lost disk, a deposit to restore was listed late

Found by the audit of 3777f0a8, seed 2. It is open.

## How it showed

A lab's only node was killed during a deposit, while the directory was split, and returned on an old disk. It named 133 deposits to restore, and the one without a receipt a second later.
The audit's operator had read the list in between. It took 80 s to send those files, which is more than the 60 s after which it gives up, and so never read the list again.
The lab stayed `damaged` for over four minutes, which broke L1 and L3, and was whole once that file was sent. No answer was wrong, and no deposit with a receipt was lost.

## Cause

A request to record a deposit can outlive its sender, and commit after the node has returned and read the directory. The list was true when it was made.
The probe holds such a request in the network, and shows what the audit saw. That this was the audit's cause too is likely, but not proven: the node reads the directory once a second while it lacks a file.

## Fix

None was built. A node would have to fence its former self, so that the directory refuses the requests that it sent before it restarted. Holding the list back until those can no longer commit would
delay every repair by 15 s, which the audit's O2 forbids. So read the list again after restoring what it names. Repeating the deposit that got no receipt mends the lab too.

## Tests

`probes/late_record_is_missing_from_the_list.py` is expected to fail. It passes if the request arrives before the node returns. 8bd944f fails it too.
