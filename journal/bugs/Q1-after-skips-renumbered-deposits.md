# Q1, Q2, Q3, N1, H1: After a restore, `--after` skipped deposits in silence

They were found by independent testers of searches, of clients' records and of the core.

## How it shows

A restore has given a number to another file. A search with an earlier count then skips that file, and neither `coverage.era` nor `/v1/renumbered` tells the client.

## Cause

- Q1: `lab settle` lowers earlier eras' counts, but a gateway reads those only once in each era (`node/gateway/renumbering.rs`).
- Q2: a batch that starts again in a new era is answered under the era of its first pins (`node/gateway/batch_search.rs`).
- Q3, N1: a gateway without the directory takes a lab's counts of the new era into its view, and names its own, old era (`search/gateway/standings.rs`).
- H1: a lab that has not reached the restored directory is covered by its own word, under the new era. Its disk is then restored too, so numbers change within one era.

## Fix

**A count means nothing without its era, so an answer names only what is known of its counts.**

- The era comes from the pins that the answer rests on (Q2).
- If a lab is covered on its own word, and the directory has not confirmed those counts in that era, the name says that this lab is in doubt (`node/gateway/era_name.rs`). A count from a node of another era stays marked in the view (Q3, N1, H1).
- Of a lab in doubt, `/v1/renumbered` trusts only the deposits with which that era began, and none if the lab was ever renumbered.
- A gateway reads the eras' ends again when a lab that was ever renumbered confirms, since only `lab settle` lowers them (Q1).

No message between nodes changed. Clients of 0.3.0 pass the name on as it is, and a gateway of 0.3.0 takes it for an era that it does not know.

| Not chosen | Why |
|---|---|
| A random name for such an answer | After every plain restart, clients would search all labs again, and a long run would collect a name for each batch |
| One fixed name for all of them | Clients trust two equal names without asking. So the name has a hash of those labs' histories |
| Reading the ends whenever any lab confirms | 2,000 labs confirm after each restart, and the endpoint answers 503 during each read |

## Tests

`changing_pins/eras.rs` in `search`, `a_labs_own_word_stands_only_for_what_its_era_began_with` in `node`, and these probes in `checks/probes/freshness`:

- `renumbered_misses_a_settlement.py`
- `answer_names_the_era_before_a_restore.py`
- `cut_off_gateway_names_an_era_that_its_lab_has_left.py`
- `cut_off_gateway_hides_a_renumbering.py`
- `numbers_are_given_anew_within_an_era.py`

The fix of [K3](K3-forgetful-lab-is-covered.md) blinded the probe of Q2 for a while: gateways that had seen the lost deposit listed the lab as `damaged`.
In its present scene, by an independent tester, only one gateway sees that deposit, and is then killed.

## Cost

The name changes once more after a restart, when the last lab confirms, so a client asks `/v1/renumbered` once more. The set of labs in a name has 64 bits. So one in 64 of the other labs is searched again too, if it has grown in that era.
