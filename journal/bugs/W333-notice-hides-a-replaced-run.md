# W333: A notice of retirements made an answer miss a run that had just been replaced

The promise check found it (REP-1), at two labs, for one second after all replicas had been down. No release has it.

## Cause

The directory had published a replacement, and stopped before the lab heard of that. When it was back, it sent each gateway a notice for every lab at which the administrator had ever retired a deposit. A notice lists all the lab's retirements, so it had the replaced deposit too. The lab took those for its own, and vouched for them beside its old count of deposits.

The lab's simulation had no notices.

## Fix

A node vouches for nothing while a notice retires a deposit whose replacement it does not know to be published. That is the rule by which it already took a peer's retirements.

## Tests

`a_notice_lets_no_node_vouch_for_a_run_without_its_replacement`, and the schedules of `they_do_so_too_if_nodes_hear_of_retirements_by_notices`.
