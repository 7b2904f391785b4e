# G17: A `--replace` that a proxy delivers late withdraws a later reading that has a receipt

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it showed

A proxy takes a bare `--replace` with a wrong `--column`, and gives 504. The command's own retry saves deposit 2. The curator corrects the flag, and gets a receipt for deposit 3. The proxy then delivers the first upload, which gets 201. Deposit 3 is withdrawn, and the wrong reading is saved again. Every command had exited with 0. With `--replace=1` and another table, the late copy gets 409.

## Cause

A bare `replace` names no deposit, so the lab replaced whichever reading of those files was live when the request arrived. By reading, a late `--replace=1` did the same to the deposit that had replaced 1, if it was of the same files.

## Fix

Just before it sends a file with `--replace`, the command asks how many deposits the lab has, and sends that count in `SpectraMesh-Seen`. The lab replaces a later deposit only if the upload names its very number, or has itself finished it. Otherwise it answers 409, and names the number.
We did not refuse every return to an earlier reading instead, since that misses a late upload which never succeeded. A client that sends no count is not guarded.

## Tests

The quick test is `a_reading_that_the_sender_has_not_seen_is_replaced_only_by_its_own_number`, and the probe is `held_up_replace_withdraws_a_later_reading`.

## Cost

Each file that is sent with `--replace` takes one more request.
