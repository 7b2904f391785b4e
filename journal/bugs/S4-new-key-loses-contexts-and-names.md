# S4, O2, P12: After a new key, a lost disk lost contexts or names

They were found by independent testers of storage and of the operator's tools.

## How it showed

- S4, O2: a lab gets a new key. At any later time it loses its disk, and restores `log/`. Every earlier context was lost, and an old script could then give a removed value again.
- P12: one machine of two is replaced. After a later loss of both copies, with no restart between, `lab deposits` named none of the files.

## Cause

A chore sealed the names again once for each start, before a refill had brought the files. It kept each context as the old key had sealed it. A file that was sent again took a lost context for none.

## Fix

`lab/machine/context_mirror.rs` notes every name and context that no present key opens, and seals it anew as soon as the node has it. It looks at each start, in each era of the directory, and when a peer's
key is revoked. The node then forgets that key. An upload no longer gives a context to a deposit whose context is lost, and its receipt says so.

At first such an upload was refused. The simulation showed that this would stop an operator from restoring a lost file.

## Tests

`no_confirmed_context_is_undone_or_lost` in the lab's simulation gives nodes new keys, and the present keys must open every confirmed context in the end. `a_name_is_sealed_anew_when_its_file_comes` has P12.
The probes are `new_key_and_lost_disk_lose_contexts`, `new_key_loses_the_contexts` and `new_machine_never_seals_the_names_again`.

## What it cost

A lab without contexts now also reads its names again after the directory has restarted. A node that starts while a peer is down seals that peer's contexts anew, as it did with its names.
