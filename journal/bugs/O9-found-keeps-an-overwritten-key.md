# O9: `admin found` keeps a wrong certificate, and advises revoking the only key

It was found by an independent tester of the operator's tools. It is open.

## How it shows

A gateway's address goes from A to B and back, with `admin found` each time. The folder holds B's certificate, and the warning names that very one as the one to revoke.

## Suspected cause

In `admin/founding/mod.rs`, any recorded certificate that fits counts, also if a later one has replaced it.

## Tests

`checks/probes/operating/found_keeps_a_key_that_it_has_overwritten.py` is expected to fail, and its control to pass.
