# E6: every answer repeated every withdrawal ever made

Found by the testers of 8bd944f.

## How it showed

After 500,000 withdrawals the answer to one spectrum had 3 MB, and a batch that waited for a silent lab was refused where it had been partial. After
7.7 million, every search was refused. One lab could bring that about alone. The probes are `checks/probes/floods/withdrawals_swell_every_answer.py` and
`checks/probes/floods/one_lab_gets_every_search_refused.py`.

## Cause

`coverage.retired` had no bound, and neither the cut-off nor a researcher's share of memory counted it. The lists were also walked for every batch to work
out their checksums, for every candidate at a lab, and for every number in a run's summary.

## Fix

An answer lists up to 10,000 retired deposits. Beyond that each lab has an equal share, and a longer list is replaced by its count and its version in
`coverage.retired_omitted`. `GET /v1/retired` gives the list at that version. The share of memory counts these bytes, which are too few to matter to the cut-off.
A list is now kept sorted too, with its checksum, so a gateway's work for a batch and a lab's for a candidate no longer grow with it.

A list only grows, so clients compare counts and versions, and fetch a list only where that leaves a doubt: `follow` for the labs of its remembered hits,
`identify` for the labs that have retired something since a batch, and Python for those that did so during a run. If the list cannot be had, `follow` and `identify`
search again. No run of our checkers retires 10,000 deposits, so they count an omitted list as a broken promise.

## Tests

Those of `gateway/retired.rs` in `node` and of `retired.rs` in `api`. Tests with `omit` in their names cover the union of answers, the summary, the checkpoint, `follow` and Python.
`checks/probes/clients/omitted_lists_keep_clients_right.py` runs `follow` and a resumed `identify` against a real mesh with omitted lists.
The index's test of exactness now gives its scope `[1, 3]` for `[3, 1]`, because a scope must be ascending.

## Cost

An answer takes about 60 bytes for each omitted list. A gateway and a lab keep 4 more bytes for each retired deposit. A client from before this change takes an
omitted list for an empty one. The summary of `search` says of an omitted list only that hits *may* be from a deposit that was retired during the run.

## Review

On a real mesh, 10,000 retirements were all listed, and 10,001 omitted the one long list. With `labs` or `as_of`, only what was covered counted. `GET /v1/retired` refused a bad token,
and an unknown lab or version. `search`, `identify`, Python and the page in Chromium each showed the omitted list. Catch-up hints still had the whole list, which is [F95](F95-a-lab-that-says-it-differs.md).
