# W247: A few schedules doubled or revived a run

Four came among about 100,000 schedules of the lab's simulation. Each had a cause of its own.

| What happened | Cause and fix |
|---|---|
| A run was searched twice | [W330](W330-tail-has-half-a-chain.md) |
| A number that an answer had counted got another content | [W331](W331-full-disk-renumbers-a-counted-deposit.md) |
| A withdrawn run was searched | [W340](W340-displaced-file-revives-a-run.md) |
| A file of a withdrawn run stayed on a disk | [W341](W341-withdrawal-misses-a-retired-replacement.md) |

We had guessed that each needed several restores. The third needs one, and the last none.
