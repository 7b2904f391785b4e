# U32: Clients can stay at a gateway that reaches the directory but no lab

Found by an independent tester of the clients' fixes. It is open.

## How it shows

The first gateway is cut off from all aggregators and labs, and the second covers every lab. A search of one spectrum is partial and has no hit, and `--require-complete` can exit with 3.

## Cause

`Attempt::check_reach` in `client/src/retries.rs` wants `covered` to be empty. A lab that has nothing in the window is covered unasked, and a large mesh nearly always has one.
One `excluded` lab defeated the check too. That part is mended, and has a unit test.

## Leads

An answer does not say which labs were asked. Trying every gateway whenever a lab is unreachable was weighed, and not built: one lab that is down would multiply the budget that each batch costs at the others.
The gateway could say that no lab which it asked has answered.

## Tests

`clients_stay_at_a_gateway_without_aggregators.py` is expected to fail.
