# K85: Most tokens that a large sheet replaces go on working at a cut-off gateway

It was found by an independent tester of the keepers.

## How it showed

A gateway was cut off from the replicas alone, and `add-researchers --replace` replaced 2,000 tokens. After 11 s, 42 of 50 sampled old tokens still worked there.

## Cause

Notices cover only the latest 64 stretches of 16 revisions, and the gateway could not tell that there had been more.

## Fix

From level 17 on, each notice names the removal before it by its seal. A gateway that has lacked one for 5 s answers 503 until it has caught up (`directory/missed_removals.rs`), and clients turn to another.
A seal shows no researcher's name to a lab, and means the same in every era, which a revision would not. It follows the notice's old bytes, so labs of 0.4.0 still pass notices on.

We did not raise the cap: every new link is sent all notices, and no cap is high enough for every sheet.

## Tests

`a_keeper_that_is_cut_off_knows_when_notices_have_passed_it_by`, and the probe `large_sheet_misses_a_cut_off_gateway`.

## Cost

Such a gateway serves nobody for the rest of the cut.
