# CO16: A lab that has ever had a retirement can be `unproven` for 2 s whenever the directory restarts

It is open. Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** FRE-3: without a majority of the directory, searches go on over every lab that has not restarted. The answers say that they are partial, so this is minor. It may be a cause of K53.
- **It takes** a restart of the directory while a replacement is under way, at a lab of which the administrator once retired any deposit, and which has long recorded that.
- **What happens.** The lab is covered through the outage. From the moment at which the directory serves again, it is `unproven` in every answer for 2.2 s. That was so in 6 of 104 restarts of a lab, and in none of 104 without a retirement. Part 3 of the promise check failed by two spells with just that start and length, and 3,137 answers.
- **Cause,** by reading. A new era sends the old notice again, with the lab's whole list of withdrawals (`crates/directory/src/state/notices.rs`). If that ends with a replacement whose reply the lab has missed, `NoticedRetirements::update` (`crates/lab/src/machine/hints.rs`) is incomplete, and the node does not vouch.
  It may not read the directory in the era's first 2 s.
- **A sound fix.** End a notice at the administrator's last retirement, or ignore one whose retirements by the administrator are all in the ledger.
- **Probe.** `old_retirement_makes_a_lab_unproven.py`. It needs a race, and misses the bug in about one run of thirty.

## Tests

[`old_retirement_makes_a_lab_unproven`](../../checks/probes/coverage/old_retirement_makes_a_lab_unproven.py) is expected to fail.
