# F140: a gateway believes a witness whose machine was frozen at the same time as its own

Found by a developer or a reviewer of the fixes; we did not note which.

## How it showed

It is what the fix of [F114](F114-frozen-hub.md) leaves. A gateway's machine and its aggregators' machine are frozen together, clocks too, as two guests of one host might be.
The first answers after they wake lack a deposit from just before the freeze. A mesh under a simulated WAN that is frozen whole is the same case.

Two narrower cases were found by reading. Both need a freeze, and a directory that is silent afterwards:

- A node of a lab of three that is frozen with its leaf relies on what a peer said before the freeze. The other two may have acknowledged a deposit since.
- A lab that joined in the half second before its gateway's whole mesh was frozen is not listed, and the answer does not have `stale_members` for up to 8 s.

## Cause

A witness shows lost time only if its own clock ran on.

## Fix

No rule that rests on clocks can do better: to nodes that were all frozen, the request looks like one that came right after the receipt. So each batch now has word from the directory or from every lab, in every mesh.
The witnesses of [A15](A15-frozen-gateway.md) are gone, with the machines' ids and the second for which a new count settled. The lab of three is [F251](F251-frozen-node-of-three.md).

- **Each batch waits for a read that began after it came** (`node/gateway/freshness.rs`). Reads are numbered, and overlap on four connections, so that a lost packet holds up few.
- **That read takes one round trip** (`directory/glance.rs`). The gateway asks all replicas at once. The leader sends its page and its voters, and each replica says whom it follows. The page counts
  if a majority of those voters follows that leader. This is Raft's read index, with the reader in the leader's place as the one who counts.
- **The first wave goes out meanwhile,** if reads are slow. Its labs must vouch, so what they find holds whatever the read brings, and the second wave takes the new pins.
  One that cannot vouch is asked again after the read. Only if the read shows a retirement that one of them lacked, or a new order of the labs, is the wave dropped.
- **If the read is late, the labs vouch.** The gateway then asks a majority whether any lab has joined, by their logs and without a leader. So an election leaves answers `complete`.

A first attempt (1b225a6) searched all labs beside an ordinary read, and then asked those that had changed. A late read doubled a batch's work, a late lab whose old hits had displaced others left no exact answer,
and each election made answers `partial`. Another way was only thought through: a receipt could wait until every gateway has the deposit. Each batch would still need the directory's word that its gateway was waited for.

## Tests

`checks/probes/freshness/two_frozen_machines_rule_lab_out.py` shows the first case. It failed before, and passes now. `crates/search/tests/search/changing_pins/` has the rules for the first wave, and
`simulation/changing_pins.rs` holds them to the oracle under faults. `crates/directory/src/tests/glances.rs` and the test in `glance.rs` have the read, with a leader that is cut off and replaced.
`witnesses.rs` went with the rule that it tested. `a_gateway_that_hears_no_other_clock_rules_no_lab_out` forbade ruling a lab out on the directory's fresh word, which is sound.
It is now `a_gateway_that_hears_from_nobody_rules_no_lab_out`, and stops the directory too.

## Cost

- Every search depends on a round trip to the directory, beside its first wave. With 96 labs under `--wan global`, one run each, the median went from 503 to 548 ms and the 99th percentile from 673 to 747 ms. All batches were good in both.
- A deadline of less than two and a half such round trips leaves no time for the read. All labs are then asked, and must vouch.
- In the first wave, a lab of three waits for a peer.
- While the directory elects a leader, no lab is ruled out. Some batches lose two fifths of their time, and could lack far labs, which was [F234](F234-election-costs-far-labs.md).
- [At 2,000 labs](../cost-of-fixes.md#a-read-of-the-directory-for-each-batch), the median wait grew by 30 to 70 ms.
- A busy gateway sends each replica up to 50 requests a second, where it sent one of them two.
- The wire version is 8, and the search protocol 19.

## Review

The read of one round trip was followed through elections, changes of incarnation, restores and a forced recovery, and no flaw was found. The first version of the rest had these, which were mended before it was merged:

| Flaw | How it showed | Test |
|---|---|---|
| Labs vouched by an older list of members than the one that the replicas had agreed to, so a `complete` answer could lack a new lab | By reading | `labs_that_vouch_include_one_that_the_latest_page_has_brought` |
| A replica took all additions that it had not applied for one lab, to the same effect | By reading | `a_replica_that_has_yet_to_apply_some_labs_may_have_more_than_a_census` |
| The majority was counted among the gateway's own addresses | By reading | `one_replicas_word_is_not_enough_and_a_lab_may_not_glance` |
| The replicas' word could keep a view without the latest suspensions fresh for any time | By reading | None |
| A request that named a new lab could get a 400, if it woke before the page was taken in | By reading | None |
| A gateway that reached only one replica had `stale_members` for good | In 90 of 90 answers, and now in none | `checks/probes/coverage/far_gateway_doubts_its_members.py` |
| Two healthy gateways of eight gave up on the replicas' word too soon at a deadline of 500 ms | In all 30 of their answers, and now in none | The same |

On real processes, six labs of one, two or three nodes deposited and withdrew all the time. The leader was stopped, parted from its followers and killed, the gateways were cut off, and all replicas restarted.
Each of nearly 8,000 answers had, for its covered labs, every receipt and withdrawal from before it was asked for, and exactly the hits of its coverage.
Twelve times a lab joined unseen by the gateways, and the leader or all replicas died at once. None of 1,200 answers lacked that lab without `stale_members`. The probes of A15, F114 and F140 pass. All of this ran on debug builds.

It also showed these costs, with four labs under `--wan global`, against a release build of 043e7ad:

- At a deadline of 300 ms, five gateways of eight were always `complete`. Now two are, and the other three lacked a far lab in 21 of 45 answers. At 500 ms nearly all answers are still `complete`.
- A gateway that cannot reach the leader, or reaches only that, answered in 440 to 570 ms, where it took 250.
- At 1 Mbit/s, with 48 KB of new bins every 1.5 s, a gateway's 90th percentile went from 240 to 510 ms. No answer had `stale_members`.

A connection to one replica that dies silently is not replaced while the other two answer, since no call to it lasts until its time-out. By reading, that makes a second fault felt for about a second.
