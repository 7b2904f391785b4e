# U63: A client swapped a sound gateway's answer for that of an isolated one

Found by an independent tester of the clients. It came from [the fix of U32](U32-clients-stay-at-a-gateway-without-aggregators.md), and was never released.

## How it showed

The only lab that a spectrum concerned was down, and the second gateway was cut off from everything. The first covered 1 of 2 labs, but `search` reported 0 of 2, and exited with 3.

## Cause

If every gateway said that it was cut off, the answer of the last one stood, however much worse it was.

## Fix

If the last gateway covers fewer labs than an earlier one did, the best of those is asked once more. Its answer stands, and later batches go there first.

## Cost

One more request in that case.

## Tests

The probe `isolated_gateways_answer_wins`, and `if_all_gateways_are_cut_off_the_one_that_covers_most_is_asked_once_more` in `client/src/retries.rs`.
