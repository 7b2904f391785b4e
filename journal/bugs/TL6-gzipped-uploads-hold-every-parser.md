# TL6: Three gzipped uploads hold every parser, and another curator waits

It is open. The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** `limits.md`: "No single client can stop a gateway, a lab or the registrar for the others". The fix of LI10 keeps a parser for small files.
- **It takes** one curator with three files of under 8 MiB that expand some hundredfold. Measured spectra do not pack so well, so it takes made-up files.
- **What happens.** Beside three files of 4 million spectra each, another curator's deposit of one spectrum took 20 s. Beside two it took 0.2 s.
- **0.5.0** has it too, as LI10.

## Cause

`DepositRequest::is_large` (`crates/lab/src/curators/parse.rs`) goes by the bytes that were uploaded, and a file may expand 500 times. Such a file takes the small files' parser first (`parsers.rs`).
A node of under 1 GiB thus also reads two large files at once. With 400 MiB and with 1 GiB it refused them, and lived.

## Proposed fix

Have a file on the small parser exchange that for another once it has expanded beyond 8 MiB. A gzip's trailer cannot tell, since a file may have several members.

## Tests

[`gzipped_uploads_hold_every_parser`](../../checks/probes/floods/gzipped_uploads_hold_every_parser.py) is expected to fail.
