# What an independent review found

No outside party has audited or reviewed SpectraMesh. This review was made within the project.

A reader who had written none of the code went through the API and the promises line by line on a running mesh, and read
the search path for ways to a wrong answer. Real spectra, in 135 batches under random options, matched a separate
implementation of the score. These fell short. Each now has a test.

| Found | How | Mended by |
|---|---|---|
| A wrong answer, in a narrow window. A lab's outline lacks a deposit that was lost and retired. A leaf that had restarted since the loss could rule the lab out on it, for a pin from just before the retirement, and the answer then claimed that deposit. | Reading | An outline says how many retirements it knows of, and speaks for no older pin. |
| One lab could break its leaf's uplink, which other labs share, by repeating its outcome until the leaf's frame passed the limit. | Reading | A lab has one outcome, which goes up once. |
| One frame could hold thousands of outlines, each a few bytes that stand for every bin, and the leaf did nothing else meanwhile. | Reading | One outline a frame, and only new bins cost time. |
| A large request that was refused unread (401, 413, 503) gave its client a broken pipe, and no reason. | Python's `urllib` | Every server reads such a body to its end, for up to 10 s. |
| Sixteen unfinished bodies of 32 MiB took all the memory that a gateway keeps for requests. | Reading | Half of it is kept for bodies under 2 MiB. |
| An mzSpecLib or sptxt file cut between two peak lines, or an mzSpecLib cut in its header, passed as whole. | Cutting real files | See [the formats](file-formats.md). For MSP the hole remains. |
| `--json` printed no JSON when a command failed, and a charge of `2.0` was refused. | Trying | |

## Hits with the longest texts

A member lab can send the longest peptides and USIs allowed, with top scores. At k = 100 it could fill its own frame to
just under the limit of 32 MiB. Merged with an honest lab's hits, that made 33.8 MB at the leaf, whose parent then closed
the link that all the leaf's labs share. The hedge would take the same lie through the lab's other leaf.

| Option | |
|---|---|
| Shorter texts | Changes which deposits are valid, and for files that labs already hold |
| A limit on each reply | The lab spreads the bulk over batches: eight replies of 6 MB left the leaf as one frame of 70 MB |
| Only cutting frames | The link's queue holds 32 MiB too, and breaks instead |
| **A ration at the leaf, and cutting frames** | 300 bytes a hit, and 8 MiB a second beyond. A reply over that is dropped whole, and the lab is `overloaded` for that batch |

A relay also passes its news up before that outgrows half a frame. `crates/search/tests/search/long_texts.rs` has the four cases,
each of which made too large a frame before. One has no liar in it: twelve full replies that were ready at once.

Still open: the ration is for each node, so several on one leaf that spend theirs together can fill its queue. And an
honest lab whose hits average over 300 bytes is rationed like a liar. By our reading, a large enough burst of honest replies
at k = 100 could fill the queue too. The link is then closed, and its labs are asked by their other leaf or listed as missing.

## A change to `chaos` that was too generous

ad526ab excused a node that restarts during a directory outage from the floor of good batches. That was right, for such a
node may not answer. But for a gateway the same excuse switched off the check of its deadline, so it could have hung
through the outage unnoticed. It must now refuse in time, as it had to before.

## Can the checkers fail on the real code?

The five planted bugs were first shown on a toy mesh, which proves the checker and says nothing of the workloads.
`scripts/plant-bugs` plants four in a copy of the real source, and the directory's tests plant the fifth.

| Bug | Caught by |
|---|---|
| An acknowledgement before fsync | The library's crash tests |
| A threshold one millionth too high | The seeded simulation |
| A hedge's hits counted twice | The seeded simulation |
| A view that never expires | `chaos`, with a seed that cuts a gateway off from the directory for 12 s. A short run with another seed may have no such fault. |
| A vote from an old disk | The directory's scripted schedule |

Damaged probes and wild options for the kernels, and damaged requests for the directory, had not been fuzzed. They are now,
and showed nothing.
