# U45: Naming another gateway first erases an unfinished `identify`

Found by an independent tester of the clients.

## How it showed

A run ends with its budget after 300 of 400 spectra. It is repeated with the same gateways in the other order, starts afresh in silence, and ends with 100 matches.

## Cause

The list of gateways was part of what a checkpoint must agree with.

## Fix

It no longer is, since the token tells one mesh from another. `follow` still searches everything again with other gateways, because new keys would do that to every state of 0.3.0. It keeps its rivals, and prints no match twice.

## Tests

`other_gateway_wipes_an_unfinished_run.py`.
