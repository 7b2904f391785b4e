# Which write of a context wins

## The problem

The highest version of a context counts. Testers showed seven ways in which an earlier or failed write got the highest one: [S2, S5, S8, H2](bugs/S2-confirmed-correction-is-undone.md) and
[S3, N2, S9](bugs/S3-replacement-takes-the-wrong-context.md). The wire and the ledger could not change, since a lab's nodes may run 0.3.0.

## The options

Only the chosen ones were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Let the directory order the writes | It needs a new level, and a restore sets the directory back too |
| Take versions from the clock | A clock that is ahead lets a failed write win for as long |
| Drop the count of starts from the version | It mends H2. But a failed write could then outlive an emptied disk that knew of it |
| Reserve each version on two nodes first, as Paxos does | Sound, but it adds two round trips to every upload |
| **Reserve only what no second node is known to have** | Chosen. That is a new count of starts, or a failed write |
| Let the lab apply one field | It mends S2, but a late copy still wins (S8) |
| **Let a correction name the version that it saw** | Chosen. It mends both, and a header passes nodes of 0.3.0 |
| Keep one context under the first digest of a line | The directory erases that name, and 0.3.0 looks by digest |
| **Copy a context to its replacement, with its version** | Chosen. Any node may do that at any time |

The count of starts is kept as the version of a reserved digest's empty context, so 0.3.0 saves it and passes it on. The lower half of a version no longer begins again when that count rises.
Otherwise a paused request could land on the very version of a later correction. It also lets [a settlement](bugs/K60-settling-undoes-a-correction.md) compare two histories.

## What failed

The simulation found each of these within 3,000 schedules.

- The first rule gave a replacement the highest context of its whole run. Where two readings were both searched, one took the other's context in place of its own predecessor's correction.
- A node took a replacement for unpublished after a restore, and let its rival's context overwrite a correction. The ledger's mark now says that it was published.
- An unpublished replacement inherited from its own replacement.
- Equal versions were taken for proof that a context had been inherited. 0.3.0 gives equal versions to different deposits, so a mark says that now.
