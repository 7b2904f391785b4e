# A15: a frozen gateway answered from its old view

Found by the testers of 8bd944f.

## How it showed

A gateway's machine was frozen for 14 s, and both its clocks with it. For about a second after it woke, its answers were `complete`, and lacked a deposit
that had been acknowledged 13 s earlier.

## Cause

The gateway judged the age of its view by its own clocks alone, and labs searched whichever pin they were given.

## Fix

Labs could refuse an outdated pin, but a lab that is ruled out by its old bins is never asked. Nothing on a frozen machine can show the lost time, so each
batch needs word from another one.

The gateway's aggregators are now its witnesses (`search/gateway/witnesses.rs`). Before each read of the directory, the gateway marks how far each one's stopwatch
is ahead of its own. For each batch it asks the nearest three again, while the labs search. The view is confirmed if one of them cannot have gained 1.9 s
on the gateway, and refuted if any has surely gained 1 s. A link that is newer than the view says nothing about it. Without a confirmation, the batch is
asked again as in an outage of the directory: no lab is ruled out, each vouches for its pin, and the answer has `stale_members`.

The deployment guide puts a gateway and an aggregator on one machine, where they freeze together. So an aggregator says which machine it is on, by the kernel's boot id, and
only those on other machines count. While all of those are away, the labs vouch for every batch.

## Tests

`crates/search/tests/witnesses.rs` has the rules, and `a_gateway_that_hears_no_other_clock_rules_no_lab_out` shows that a real gateway obeys them.
`checks/probes/freshness/frozen_gateway_answers_from_old_view.py` freezes one.

## Cost

- Up to three small messages each way for a batch, and one to each aggregator twice a second. A batch that asks no lab now takes one round trip to the nearest witness.
- A gateway that reaches no aggregator covers no lab. It used to cover those that its bins ruled out.
- Answers have `stale_members` for up to half a second after a gateway's first link comes up, and for a second or two after it loses its last witness.
- The search protocol has two new messages.

## Review

`checks/probes/freshness/frozen_machine_rules_lab_out.py` gives a gateway and some of its aggregators a boot id of their own, and freezes them together. Their links survive, and the lab with the new deposit
is one that the old bins rule out. With an aggregator left on another machine, no answer was stale.

With all of them on the gateway's machine, the bug was still there. A gateway that had never reached an aggregator elsewhere took the whole mesh for one machine, although the directory
and the lab went on without it. The directory now says whether all its replicas are on one machine, and which. Unless that is the gateway's own, the labs must vouch while no witness is elsewhere.
`labs_must_vouch_if_the_directory_is_elsewhere_and_no_witness_is` has the rule, and the probe fails without it.

Labs had the same mistake, which is [F75](F75-frozen-lab-vouches.md). The directory has not, since a majority confirms each read anew. Look-ups and identifications take the same path as searches.

A second review saw that test fail without its rule. It also found that a gateway which is frozen with the whole directory too still answers from its old view, which is [F114](F114-frozen-hub.md).
Its fix has replaced that rule and its test: while no witness is elsewhere, each batch waits for a read of the directory, wherever that is.

The witnesses have since given way to a read of the directory for each batch: see [F140](F140-two-frozen-machines.md).
