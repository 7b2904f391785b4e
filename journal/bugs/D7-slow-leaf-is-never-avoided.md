# D7: a leaf with slow links to its labs was never avoided

Found by the testers of 8bd944f.

## How it showed

The way between one leaf and its labs was congested. Gateways refused 84 to 89% of a light load, while every lab's second leaf was idle.

## Cause

An aggregator was judged only by its own pongs, and this one's were prompt. From above, it looked like a leaf whose labs are all overloaded.

## Fix

A leaf tells its regionals when most of its labs' pongs are late, and far later than the labs take to search. The regional then has that leaf and its twin ping those labs side by side,
and avoids the leaf if the twin does far better (`relay/slow_links.rs`). Labs that are slow themselves are late for both, so their work nearly always stays where it is.
The avoided leaf does not get the work that its twin sheds either, which had kept both leaves' links full.
An idle link is prompt however thin it is. So if the twin's links fill up too, the work goes back, and stays for five minutes.
Each regional decides alone, so two of them may also end up with a congested leaf each, and try the other at growing intervals.

[The earlier attempt](D2-cut-outlives-its-cause.md#fix) moved the work to find out, and did so once a minute for thin labs on a full machine. Only its model of a congested link was kept.

Three versions failed on the way. The first compared leaves whenever pongs were late, and `labs_on_one_machine_have_no_cliff` failed with it.
The second gave up at the first prompt ping, and took 27 s to find a link that was idle now and then, because its leaf was shedding.
The third pinged labs once for each regional, and `a_mesh_that_is_far_too_full_refuses_and_recovers_when_the_load_falls` failed with it.
The fourth failed the first of those again, because a cut was lifted on trial in the flood, and [that rule](D3-refusals-outlast-the-fault.md#fix) was made stricter.
Both of those simulations are marginal on their seed, and the start of a flood still sets off comparisons, so their passing now is partly luck.

## Tests

The tests are in `crates/search/tests/overload/slow_links.rs`. Before the fix, `a_leaf_whose_links_to_its_labs_are_congested_is_avoided` had 4% of good batches,
and `a_leaf_gets_its_work_back_once_its_links_are_clear` failed too. The others show that work does not flap. The probe is `checks/probes/coverage/slow_leaf_is_never_avoided.py`.

## Cost

The search protocol is version 17. The congestion takes a few seconds to be found, and batches are partial or refused meanwhile. The leaf is tried again after 5, 20, 80 and then every 120 s,
and each try can spoil half a second of batches. A comparison costs each lab a few pings, also after a stop of all labs or at the start of a flood.

If most labs of a leaf are slow themselves, the twin's pings may happen to find them idle, and one regional's work then moves in vain for 5 s.
In runs of 30 s, that happened at least twice in eight: once for labs short of CPU, and once for labs on thin links.
Counting unanswered pings as late sooner did not prevent it.

The rule is for a leaf with at least two labs, of which most are affected. Fewer are [slow labs](../../docs/design/slow-labs.md), and are shed.

## Review

The probe was run once, on a debug build, and had 400 of 400 batches complete. A lab's key was then used to send a leaf `LateLinks`, `LinkLags`, lists of 30 MB and a list that claims 2^60 entries.
Each closed the link, the long ones put the lab in debt, and the leaf grew by 41 MB. Pongs, waits and notices of giving way with extreme times did no harm, and others' searches stayed complete.
Only a parent can send `PingLabs`. By reading, no child can leave between being found and being used.

An avoided leaf got no second try even for another node of a lab, which could then be missing. That is mended, and `a_leaf_with_slow_links_gets_a_second_try_only_for_another_node` shows it.
A second try still goes only by the node that each leaf names. So by reading, a lab's other node is passed over if it has only the avoided leaf, and that leaf names the first.

The rule counted nodes and not labs. One lab of three late nodes passed for most of three labs, and the idle nodes of replicated labs hid that every lab was late.
A lab now counts once, and is as late as the latest of its nodes. Both tests in `crates/search/tests/search/late_links.rs` failed before that.
A regional's work for one round also grew with the square of the list, which may name 65,536 labs. It now counts each of the three findings once.

The count by labs was read, and the probe passes with it. One late node makes its lab late, but a lab counts once, so it cannot outvote others.
