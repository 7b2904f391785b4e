# Weighing the rules of overload on twenty seeds

## The problem

The rules had been tuned on one seed, and there were 144 of them. We hoped that many gained nothing on other seeds. **Few did, and the code has grown.**

| Without tests | 0.2.0 | Now |
|---|---|---|
| Lines | 3,005 | 3,381 |
| Constants | 129 | 149 |
| Rules that `scripts/switch-off-rules` lists | 144 | 140 |

This counts `overload/`, the leaf's holding, window and link lags, the relay's files for slow paths, the lab's turns and the gateway's shares.
Fourteen listed rules went, and ten came. [The quota](sharing-a-full-mesh.md) and [the lines' cuts](congested-lines.md) have about a dozen more that the script does not list, since they have no test of their own. So there are more rules than before.

## Twenty seeds

Before any change, the 53 simulated tests passed 1,005 of 1,060 runs on seeds 1 to 20. Nineteen tests failed on some seed. These failed most:

| Test | Seeds passed |
|---|---|
| `large_labs_on_unequal_machines_have_no_cliff` | 9 |
| `a_greedy_researcher_gets_only_what_the_others_leave` | 15 |
| `asking_a_few_slow_labs_by_name_gets_nobody_refused` | 15. It showed a real fault, and now passes 18 |

One seed takes eight minutes of CPU. So the whole suite was not run on twenty seeds again, nor once for each rule.

## Each rule

One build had a switch for every rule. Thirty rules name a simulated test. Each of those ran it on three seeds, and on twenty if a test of that name ever passed without the rule. One costly test had eight.

| Rule | Runs passed with it, and without | Verdict |
|---|---|---|
| A leaf sends nothing behind a researcher's own requests that gave way | 80 and 80 of 80, in four tests | **Removed,** with the rule that bounded its list. The quota now stops such a flood. Its own test had passed 18 seeds, and passes 20 |
| A gateway begins no cut while much work is heavy | 35 and 35 of 40, in three tests | **Removed.** It had come with the quota |
| Idle labs count at a gateway | 18 and 15 of 20 | Kept |
| The queue of those who give way counts | 40 and 20 of 40 | Kept |
| A researcher gives way at a lab | 20 and 1 of 20 | Kept |
| The other 25 | Their test failed on all three seeds without them | Kept |

The other 113 rules each have a unit test that takes no seed and fails without them. Most were added for something that only real processes showed. We did not weigh those.

## Queueing long deadlines only at gateways

We switched off the holding at leaves, with the gateways' quota on. The six tests of thin links then passed 20 runs of 120, against 113. Only the one in which every lab is slow still passed.
A gateway cannot hold a batch back from one lab alone, and what is on a thin link cannot be overtaken. So the holding stays. The simulation lacks the gateways' turns for long deadlines, but those allow 200 batches, and most of these runs have 4 or 8.

## Not done

- **One estimate for each path.** A line's cut could replace the avoidance of a lagging aggregator, since both read the same pongs and both move work to the twin. We tried it later, on seed 1: without the avoidance, three of the 26 tests of slow nodes and lines failed. A cut begins at a lag of 175 ms, and the avoidance at 60, so both stay.
- **Gateways that swing, and refuse while cores are idle.** The cut for a crowd of light researchers is unchanged. By calculation its gain is near the limit of stability: 2.7 a second, against about 3 for a delay that is heard of after 0.5 s.
  The quota holds a flood steadily because it is an amount, so an amount for the crowd is what we would try next.

## A starved machine

`bench mesh --starve 0.45` ran once for each row, for 20 s, with 32 labs as dense as those of 4 million, and the nodes of 0.2.0 on nine cores. No checked answer was wrong.

| Batches a second | Nodes a lab | Busy, undisturbed | Good, undisturbed and starved | Median wait |
|---|---|---|---|---|
| 100 | 1 | 40% | 100 and 99.8% | 561 and 635 ms |
| 130 | 1 | 56% | 100 and 79.6% | 579 and 730 ms |
| 130 | 2 | 64% | 100 and 95.1% | 574 and 659 ms |

Both nodes of a lab dialled the same first leaf, which is starved with the first of them.

Later runs took turns on nine cores of a Zen 5, for 15 s each, while other work loaded the machine's other cores. No checked answer was wrong. Undisturbed, 0.2.0 was 51% busy at 120 batches a second, and 60% at 130.

| Version | Batches a second | Nodes a lab | Busy, starved | Good | Median wait |
|---|---|---|---|---|---|
| 0.2.0 | 130 | 1 | 62% | 60.2% | 779 ms |
| 0.3, before the new kernel and waves | 130 | 1 | 65% | 58.1% | 716 ms |
| 0.2.0, seeds 7 and 8 | 120 | 1 | 54, 55% | 91.7, 90.8% | 697, 716 ms |
| 0.3, before the new kernel and waves | 120 | 1 | 58, 65% | 87.7, 77.4% | 600, 657 ms |
| The same | 120 | 2 | 70% | 77.7%, with 6% refused | 611 ms |
| 0.2.0 | 125 | 1 | 56% | 86.3% | 715 ms |
| **0.3 with the new kernel and waves,** seeds 7 and 8 | 125 | 1 | 52, 52% | 99.31, 98.99% | 604, 592 ms |
| The same | 125 | 2 | 55% | 100% | 577 ms |

We took 125 for the rate at which 0.2.0 is 55% busy, since it lies between the two that we measured. The goal of 99% is met on one seed, and missed by one batch on the other.

A machine that runs for 55% of the time cannot be over 55% busy, so the share follows the CPU that a batch costs. A second node on the same nine cores bought nothing at 70% busy, and the last 1% at 55%.
