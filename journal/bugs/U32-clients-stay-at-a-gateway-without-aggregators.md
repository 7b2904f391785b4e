# U32: Clients can stay at a gateway that reaches the directory but no lab

Found by an independent tester of the clients' fixes.

## How it shows

The first gateway is cut off from all aggregators and labs, and the second covers every lab. A search of one spectrum is partial and has no hit, and `--require-complete` can exit with 3.

## Cause

`Attempt::check_reach` in `client/src/retries.rs` wants `covered` to be empty. A lab that has nothing in the window is covered unasked, and a large mesh nearly always has one.
One `excluded` lab defeated the check too. That part is mended, and has a unit test.

## Fix

An answer has the header `SpectraMesh-Cut-Off` if no path led to any lab that the gateway asked. The commands and Python then try the other gateways first. The page has only its own gateway.
A lab that its leaf reports as stalled does not count, since another gateway would wait for it too.

Trying every gateway whenever a lab is unreachable was weighed, and not built: one lab that is down would multiply the budget that each batch costs at the others.
A field of the coverage would have gone into every saved table, though it says nothing about the hits.

## Cost

If the only lab that a batch concerns is down, the batch goes to each gateway once. That spends no budget. A client still stays at a gateway that reaches some of the labs which it asks.

## Tests

`clients_stay_at_a_gateway_without_aggregators.py`, and `an_answer_without_a_lab_stands_only_once_every_gateway_has_been_tried` in `client/src/retries.rs`.
