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
After a restore, a token that was merely replaced looks revoked. We first let its owner lose their groups, as the side that gives less. That was wrong, since labs block groups too, so a replacement is now recorded ([F811](bugs/F811-restore-ends-a-blocked-group.md)).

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

## A lab is well only if every gateway covers it

`status` took a route at any gateway for health ([F761](bugs/F761-status-gives-a-false-all-clear.md)). The designs that lost were judged on paper, and not built.

| Option | Verdict |
|---|---|
| Require a route at every gateway | Free, and finds the lost region. It misses a lab that is connected and cannot answer |
| Add a rule for labs that do not check in | A special case. The next lab would fail in a way that we had not listed |
| Report what the latest searches lacked | Knows nothing while nobody searches |
| Gateways ask all labs every few seconds | Sound, but 8 gateways and 2,000 labs would send 8,000 requests a second for ever, and the word is still seconds old |
| Gateways ask all labs when `status` runs | **Chosen.** One small request for each lab and gateway, and nothing in between |

The question is the batch without spectra that gateways already send when the directory is silent. It goes through the same routes, pins and checks as a search, so it fails for the same reasons, and names them.
As first planned it asked labs to vouch, since only that made a leaf pass an empty batch on. That is not what a search asks: a lab of an old era that is ahead would have passed. Now no tier rules a lab out of it.

`status` knows no gateway's address, so the request travels in the replies to their check-ins. A replica drops any result that began before it was asked, so an old all-clear is never repeated.

With 100 labs and 8 gateways on the `global` WAN, as a debug build on four cores, `status` took 0.67 to 0.87 s in 13 runs, 8 of them beside eight clients that searched without a pause. All 13 exited with 0.
With one lab stopped it took 1.0 s, and named that lab alone.

It does not show overload, since a batch without spectra is never shed. `/metrics` has that.

## Who has not heard

A command cannot cross a total cut, but it can say so ([F762](bugs/F762-commands-hide-a-total-cut.md)). Both commands exit with 3, as `policy` already did for a lab's own nodes.

**A retirement.** A hit needs a gateway and a node of the lab that both lack it. So it holds everywhere once all gateways have it, or all the lab's nodes. To require both would fail for the very lab that the command is meant for, which is often dead.
Only a check-in counts as proof. A node that got the notice from a neighbour is still named, since its word cannot reach the directory. So 3 means "may go on", and 0 means "has stopped".

**A first block.** The lab talks only to its leaves.

| Option | Verdict |
|---|---|
| Name the leaves that the lab is not connected to | It misses a gateway that is cut off higher up |
| Pass acknowledgements down the tiers | A new message at every tier, and no aggregator knows of a gateway that is not connected |
| Every gateway and aggregator reports the labs that it may rule out, and the lab asks the replicas | **Chosen.** It reuses check-ins |

It is a request of its own, after the change. Had it been part of `PATCH`, every block would wait for the directory, and programs that take 200 for success would break.
A first block now waits for the next check-ins, which took 2.1 s on that mesh of 100 labs. The node remembers that all have heard, so the second took 0.01 s, and needs no directory.

**What neither can know.** Replicas forget a node after an hour of silence, and when they restart. `admin retire` adds the nodes that its folder has certified. A lab has no such list, so it cannot name a gateway that every replica has forgotten.
`status` still shows that gateway as silent, and it rules no lab out once its view has expired. A forgotten aggregator does, so the nodes above it name it ([F813](bugs/F813-block-misses-a-forgotten-leaf.md)).

## Tried by somebody who did not write it

The commands of 0.2.0's guides on access, withdrawal and operating were run on a new mesh. They worked, but for the steps in the changelog. That and the scenes below found F811, F812 and F813.

`status` was right with a gateway that was frozen or killed, and with a lab that was frozen, suspended, emptied, without budget, closed to everybody, newly joined or gone. So were 24 runs, six at a time.
A lab that declines researchers counts as well, and a suspended one does too.

On a machine with a load of 100 on 32 cores, as a debug build, it took 0.12 to 0.21 s with 500 empty labs and 2 gateways. With 2,000 and 8 gateways on the `global` WAN it took 0.98 to 1.12 s. All 16 runs exited with 0.
With one lab frozen it took up to 1.23 s, and named that lab alone.

A name that the folder, the directory and every gateway have all lost can be given again, though labs still trust it. Only the labs then hold a trace of it, and they tell nobody their policies.
