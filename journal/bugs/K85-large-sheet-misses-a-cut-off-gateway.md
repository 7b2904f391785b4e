# K85: Most tokens that a large sheet replaces go on working at a cut-off gateway

It was found by an independent tester of the keepers.

## How it shows

A gateway is cut off from the replicas alone, and `add-researchers --replace` replaces 2,000 tokens. After 11 s, 42 of 50 sampled old tokens still work there. With a sheet of 100, none does.

## Cause

From reading the code: notices cover only the latest 64 stretches of 16 revisions, and each token takes a revision. A full page of a check-in also brings no notices.

## What we have considered

A higher cap would make check-ins larger, so notices would have to come in pages. We have not built that. The gateway hears of all the tokens when the cut ends.

## Tests

- `checks/probes/access/large_sheet_misses_a_cut_off_gateway.py`, which is expected to fail
