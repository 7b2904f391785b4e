# S3, N2, S9: `--replace` loses the context, or brings back an earlier one

They were found by independent testers of storage and of clients' records. They are open.

## How it shows

- S3, N2: a node starts on an empty or old disk while a replacement is trying to reach it. The new deposit gets no context, or the one from before a correction.
- S9: a `--replace` fails, the curator corrects the context, and repeats it. The correction is lost.

## Suspected cause

`lab/curators/given_context.rs` copies whatever the ledger holds when the file is first staged, without hearing the directory or the peers.

## Leads

The state machine could give the replacement the highest context of its line, with the version unchanged, and do so again before the publication. By reading, a correction during a `--replace` is lost too.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `storage/replacement_loses_the_context.py`
- `storage/replacement_takes_a_stale_context.py`
- `storage/repeated_replace_loses_a_correction.py`

The probe of S9, `repeated_replace_loses_a_correction.py`, passes since the fix of [K9](K9-interrupted-replacement-stays-double.md), because the lab finishes the replacement before the correction comes. A correction during the replacement has not been staged, so S9 stays open.
