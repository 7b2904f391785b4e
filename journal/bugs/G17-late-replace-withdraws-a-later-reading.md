# G17: A `--replace` that a proxy delivers late withdraws a later reading that has a receipt

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

A proxy takes a bare `--replace` with a wrong `--column`, and gives 504. The command's own retry saves deposit 2. The curator corrects the flag, and gets a receipt for deposit 3. The proxy then delivers the first upload, which gets 201. Deposit 3 is withdrawn, and the wrong reading is saved again. Every command had exited with 0. With `--replace=1` and another table, the late copy gets 409.

## Suspected cause

By reading, a bare `replace` names no deposit, so the lab replaces whichever reading of those files is live when the request arrives.

## Leads

The command could name the deposit that it saw, as a correction sends its version. Nothing has been tried.

## Tests

The probe `held_up_replace_withdraws_a_later_reading` is expected to fail, and its control to pass.
