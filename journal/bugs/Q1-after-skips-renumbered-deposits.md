# Q1, Q2, Q3, N1, H1: After a restore, `--after` skips deposits in silence

They were found by independent testers of searches, of clients' records and of the core. They are open.

## How it shows

A restore has given a number to another file. A search with an earlier count then skips that file, and neither `coverage.era` nor `/v1/renumbered` tells the client.

## Suspected cause

- Q1: `lab settle` lowers earlier eras' counts, but a gateway reads those only once in each era (`node/gateway/renumbering.rs`).
- Q2: a batch that starts again in a new era is answered under the era of its first pins (`node/gateway/batch_search.rs`).
- Q3, N1: a gateway without the directory takes a lab's counts of the new era into its view, and names its own, old era (`search/gateway/standings.rs`).
- H1: a lab that has not reached the restored directory is covered by its own word, under the new era. Its disk is then restored too, so numbers change within one era.

## Leads

An answer should take its era from its final pins, and name an unknown era if any count is not confirmed in it. A gateway should read the eras' ends again when a lab confirms. By reading, `follow` and `as_of` are misled too.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `freshness/renumbered_misses_a_settlement.py`
- `freshness/answer_names_the_era_before_a_restore.py`
- `freshness/cut_off_gateway_names_an_era_that_its_lab_has_left.py`
- `freshness/cut_off_gateway_hides_a_renumbering.py`
- `freshness/numbers_are_given_anew_within_an_era.py`

The fix of [K3](K3-forgetful-lab-is-covered.md) blinded the probe of Q2 for a while: gateways that had seen the lost deposit listed the lab as `damaged`.
In its present scene, by an independent tester, only one gateway sees that deposit, and is then killed. That shows Q2 again.
