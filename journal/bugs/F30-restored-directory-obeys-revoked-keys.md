# F30: a directory that had just been restored obeyed revoked keys

Found by the promise check.

## How it showed

[The promise check](../promise-check.md) revoked a lab's key and an administrator's, and restored the directory from an earlier backup. A second later the lab's key read its records at
every replica, and the administrator's made a token. A withdrawal would have worked too.

## Cause

The restored directory lacks the revocations until a node gives them back, and it served everybody from its first moment. A thief who kept trying was quicker than the nodes.

## Fix

For its first 2 s in each era but the first, a replica turns away labs, gateways and administrators with a passing error, which their clients retry (`directory/replica/probation.rs`).
It still takes check-ins, revocations that are given back, and what a recovery needs. A running node tries the directory at least once a second, and every gateway, aggregator and lab holds the revoked keys.

The directory cannot wait for every node, and cannot know whether one that is silent holds anything. So if none that heard of a revocation can reach it in those 2 s, it is like any node that is
cut off, and obeys the key until one can. That is why the guide says to leave all other nodes running during a restore.

Since [F340](F340-far-labs-late-after-a-blackout.md), up to a second of that time can overlap with the election, and the leader holds these calls instead of turning them away.

## Tests

`a_restored_directory_obeys_no_key_before_nodes_could_give_its_revocation_back`, and the episode `revocations` of the check.

## Cost

After a majority of the replicas restart, deposits, labs' confirmations and `admin` commands wait 2 s longer. A single replica that restarts sends them to the others for as long.

## Review

A new leader took a lab's records before it had applied its new era, and so before the 2 s began. A key that kept calling got a deposit recorded. A replica now turns
labs and administrators away until it has applied its own admission, which follows the era: `a_restored_leader_records_nothing_for_a_lab_before_it_has_applied_its_new_era`.

Two more gaps are closed. The 2 s ran out even if the majority was lost again within them. They now begin again then, and end only with a word from the majority (`time_without_a_majority_does_not_count`).
And a revoked gateway could read the restored records meanwhile, so gateways now wait too.

The labs cannot read the directory in those 2 s either. [The check](../promise-check.md) saw healthy labs `behind` for a second after three of five replicas had restarted, which is [F116](F116-behind-as-the-directory-returns.md).
