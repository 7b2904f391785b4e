# K42, X10: Searches take a lab or a gateway past its memory

They were found by independent testers of the known issues and of stress. They are open.

## How it shows

- K42: a full lab with a limit of 250 MB reaches 426 to 496 MB under 256 wide batches from 16 gateways.
- X10: while the directory has no majority, 120 requests of 1 MiB with unknown names in `labs` take a gateway past 768 MB.

## Suspected cause

A lab bounds costly batches for each gateway, and its pool counts jobs, not bytes. A gateway counts the parsed names only after it has waited for the directory (`node/gateway/batch_search.rs`).

## Leads

Charge each job its largest size when it is queued, and be `overloaded` beyond the reserve.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `floods/costly_searches_pass_the_reserve.py`
- `floods/parsed_bodies_outgrow_a_gateways_memory.py`
