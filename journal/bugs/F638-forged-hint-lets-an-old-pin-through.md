# F638: after everything went back, a forged hint let a pin of the lost history through

Found by the lab's simulation, in one schedule of over 435,000. It has not been shown on real processes.

## How it showed

In seed 7835581, the directory and all three disks of a lab went back to before its first deposit, and the lab gave the numbers 1 to 4 to other files. A gateway still had its old view, which pinned the lab to four deposits, less the second.
An aggregator then forged a hint that the second was retired in the new era too. The answer left out the new second deposit, and listed it as retired, although nobody had removed it.

## Cause

A pin named deposits only by number. When a new era's directory had fewer deposits than the view, the view kept the lab's old count and retirements, so that the lab could
say who was right. But `View::route` labelled every pin with the view's era, which was now the new one. The node's checks for a pin of another era therefore never ran,
and the hint, which was of the new era, supplied the one retirement that was missing.

## Fix

A pin carries 64 bits of the running hash of its deposits' digests, and a node answers only if its ledger has the same ([pin-hash.md](../pin-hash.md)).
That replaces both checks of the era: on hinted retirements, and on unpublished numbers.

## Tests

- `an_old_view_gives_exact_answers_after_the_directory_and_a_whole_lab_have_gone_back` stages the scene in 24 worlds of the lab's simulation, with no lucky seed.
- `search/tests/search/renumbering.rs` has the same under `as_of`, and for a lab's word that arrives after the view has changed.
