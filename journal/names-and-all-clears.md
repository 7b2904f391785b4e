# Names, policies, and commands that said more than they knew

## A name is given once

Labs trust researchers by name, in policies that only they hold. So whoever gets a name gets its rights ([F760](bugs/F760-name-passes-to-a-stranger.md)).

| Option | Verdict |
|---|---|
| Clear the groups, and give the name freely | The labs' own entries would still pass on |
| Give each person a number, and have policies hold that | A lab cannot look a name up, by design, and every stored policy would need a migration |
| Check in the command, before it writes | Two administrators would both find the name free |
| Check in the log's command | **Chosen.** The second administrator is refused, and a repeated copy of the first changes nothing, since it has the same token |

A restore can make the directory forget a name that labs still trust. So "this name is taken" is a revocation like any other: gateways keep it, and give it back. The administrator's folder is a second record,
which also outlasts a directory on empty disks. The folder used to be written before the directory. It is now written after, or a command that failed would take the name.

Old commands in a log must do what they did, so revoking is a new command too. A record that 0.2.0 revoked still lists its groups. They are hidden, and are ended when the name is given again.
The price: after a restore, a token that was merely replaced looks revoked, and its owner needs `--group` again. The directory cannot tell the two apart, and we chose the side that gives less.

A token's end is a revocation too, by the token's hash. That needed no new field in snapshots, and an old backup cannot make a token last longer. Each gateway compares it with its own clock, so it holds without a directory.

## Loosening a policy

A request without `based_on` that was held up looks just like one that means to lift a later block ([F560](bugs/F560-held-trust-without-a-version.md)).

| Which changes need `based_on` | Verdict |
|---|---|
| All but blocks | Simple, but a script that only lowers a budget would break for no gain |
| Those that loosen a recorded decision | Enough for the bug. But a script would work for months, and first fail on the day of a block |
| Those that could allow anybody more than the node's policy does | **Chosen** |

The node may hear of a stricter decision from a peer only during the change. So a change without a version is also treated as based on nothing, and that catches it.
The node no longer remembers when each version was in force, which served only such changes.
