# W576: A replacement that comes back from an abandoned history misses a later correction

It is open. Seed 80,486,389 of `abandoned_histories_come_back` shows it at 14b2d6fc, and 82,050,236 of `no_confirmed_context` at ab089638.

## How it shows

A deposit is replaced, and the directory and the lab's disks go back to before that. The curator corrects the old deposit's context. Then disks that have the replacement come back.

The replacement takes over again, with the context that it had inherited before the correction. The lab is sound, and filters go by that context until the curator corrects the replacement too.

## Cause

A replacement takes its predecessor's corrections only until it is published (`Chains::inherits_from`). On those disks it has long been, and the predecessor is withdrawn. So the nodes read the correction from the directory, and erase it with that withdrawal.

## What would mend it

The directory and one tip have the correction, so this is no inherent limit. A node that reads a withdrawn deposit's context could pass it to the replacement, if its version is higher. That must come before the node gives the withdrawal back, and must spare revivals and the chains of 0.3.0, whose versions do not count along the run. We have not tried it.

## Tests

Only those seeds.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. [Family 1](../review-of-0.5.md#families-with-one-cause). Until then, report that context as lost.

## As the tester of suspected losses staged it

- **Promise.** "No earlier or failed write undoes a confirmed correction, and neither does a replacement that is given no context."
- **It takes** far less than the page says: no accepted loss, and no abandoned history. A lone lab's `data_dir` and the directory go back to before a replacement. The curator corrects deposit 1 while the lab is `damaged`, and then starts it "on a later copy of its `data_dir`", as `/healthz` advises.
- **What happens.** `complete` answers find the run by the removed disease, and show it. `/healthz` gives 200. It is H14's scene with a replacement.
- **Cause.** `inherits_from` in `crates/lab/src/machine/chains/takeover.rs`.
- **Fix.** Refuse a correction of a deposit whose removal the lab knows to be lost, until that is mended or accepted. That ends this scene. For the rest, pass the predecessor's later version on.
- **Probe.** `returning_replacement_misses_a_correction.py`

[`returning_replacement_misses_a_correction`](../../checks/probes/storage/returning_replacement_misses_a_correction.py) is expected to fail.
