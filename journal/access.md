# Who may search a lab

**The problem.** The project's premise is that no lab hands over its data, and any researcher could take it. With one ordinary token, an
independent probe listed 99.8% of a mesh's real entries in 2 s, and rebuilt 98.5% of them to a cosine of 0.95 at 1.85 queries each. That is a lab
of 20 million in under six hours. Wide windows and `k` = 100 did it: one query of one peak reads that m/z of a hundred entries.

**What we built** (94d211b) is in [docs/guide/access.md](../docs/guide/access.md): an access list, standard searches, and a daily budget. Rounded scores,
a minimum of peaks, and caps on one entry or window had been emulated at a client before. Each was useless or declined honest runs, so we did not build them.

## Where the policy lives

We weighed these on paper, and built only the last.

| Option | For | Against |
|---|---|---|
| In the directory, pinned like a count | Gateways decline without asking, and the argument for 10 s exists already | A lab cannot shut anyone out while the directory is down. A restored or dishonest directory reopens it. The access list leaves the lab |
| At the lab, with a copy at its leaves | Declines at the leaf cost the lab nothing | The lab's log must show declines, so the batch has to reach the lab anyway |
| **At the lab alone** | The lab depends on nobody | Its nodes must agree among themselves, and the tiers above must not rule it out |

The file is outside `data_dir`. Inside, a lost disk would bring back the default policy and let everybody in.

The nodes [merge their policies](#merging-policies), and a change is confirmed only once all have saved it. A majority would do only if a node
that hears no peer stopped answering, and today one node of three keeps its lab covered. So a change with a node down is in force at the others,
and is reported as not confirmed.

**Being ruled out is an answer too.** A gateway covers a lab that has no bin in the window, and a leaf covers one whose
ceiling is below `min_score`. A blocked researcher would see `covered` or `declined`, and so could read the lab's bins
and summary one bit at a time, with no budget and no line in its log. So each route carries a guard with three values,
and a lab that might decline is always asked. The standard workload against guarded labs is routed as before. The same
bit remains for an allowed researcher whose budget is used up, since only the lab knows that.

## Merging policies

At first the nodes kept the whole policy with the latest time. An independent probe blocked a researcher while one node of two was
down, and then changed the budget at that node while the first was down. With both healthy again, the block was gone, and nothing said so.
We weighed these on paper, and built only the last.

| Option | Against |
|---|---|
| The latest time wins, for each setting | It passes that probe. But an earlier `trust` at a node whose clock is ahead still undoes a block |
| A block always wins | Nobody could ever be let in again |
| A random name for each decision, and a set of those that were replaced | The set grows with every command, and a script that sends 3,000 entries a day fills a frame within a year |
| **A multi-value register for each setting, with one version vector** | A decision made without knowing of a stricter one loses to it, even if it is later, and must be repeated |

The vector counts the edits of each *start* of a node, under a random name. A count for each node would be given again after its file came
back from a backup, and the peers would take the new block for one that they had seen replaced. So the vector gains an entry for each start in
which the node took a change. A removed entry is remembered, so that `remove` also outweighs a `trust` that its node never heard of.
That limited a policy to 30,000 names in its lifetime, until [E15](bugs/E15-old-names-and-old-days.md).

A file of the first format does not say what was removed. Taking the union of two would bring back entries that had been taken away, so among
such files the latest still wins, and it is merged with all later edits. A block that had already been lost stays lost.

The merge is a pure function, `Decisions::merged`. Its test compares three nodes, under random edits, exchanges and restores, with a model that keeps every edit.

## The budget

At 400 batches a second, a charge cannot wait for a disk or a peer. Each node counts what it has charged, in counters that only grow, and the
nodes pass them to each other. A fixed interval for saving would be wrong both ways: once a second is 2,000 writes a second over the mesh, and
[saving in step has stalled machines before](hiccups.md); once a minute lets a fast client double a small budget by one crash. So a node saves,
and wakes its peers, whenever one researcher has spent another 1% of the budget, and otherwise within a minute.

A node used to forget all use whenever its clock showed another day, so a step there and back gave everyone a new budget: 10 searches were
answered with a budget of 5. Never going back a day would not help, for the step forward alone gives a new budget, and a step of a year would
leave one budget for that year. So a node keeps, saves and passes on the last three days that had any use. That makes the file up to three times as large.

A hedge must be free. Marking it as such at the relay fails when the first try is lost, for then nothing is charged. So each batch has a random
number, a node remembers the last 2,048, and of two nodes that both charged for one, the higher refunds it.

A batch costs all its spectra, not only those that reach the lab. The latter depends on thresholds and on which leaf sent it, so no researcher could predict it.

The log of searches was replaced without a sync, so a power cut could empty a whole day of it. Its draft is now synced first, on the blocking thread
and at the node's own moment in the minute. The folder is not synced, since either the old file or the new one will do. If 2,000 labs share
a disk, that adds 33 syncs a second, evenly spread. We have not measured their cost.

## What it costs

`bench mesh --labs 200 --spectra-per-lab 100000 --batches-per-s 300 --mean-batch 100 --seconds 55`, on 32 cores, alternately at f08f13d (no
guard) and 94d211b (guarded, with the default budget). Every run was at least 99.98% good.

| | Without | With |
|---|---|---|
| Cores used | 16.48, 16.44, 15.83, 16.04 | 17.27, 16.89, 15.69, 15.64 |
| The same, over the load generator's, whose code is unchanged | 70.1, 70.2, 70.4, 70.0 | 72.6, 71.2, 70.7, 70.8 |
| Memory of a lab, MiB | 41.2 | 42.3 |

The medians differ by 0.3%, but the machine drifted by more than that. The second row takes the drift out, and says **1.2%**, or 3.5% in the worst
pair. This is CPU at a fixed load, and not the highest rate that passes. The cost is for each batch and lab, so it weighs less in full-size labs
and more with tiny batches; we measured neither.

## What is left to an attacker

On `up --guarded`, the first probe lists nothing and rebuilds nothing in bulk, and its attack with the default options takes 148 queries for
one entry. None of its standard batches was declined. The goal was at least 100 queries an entry.

**Our own probe misses that goal: 69.** We had guessed that the new options would be the danger, and that was half right. The gain comes from
arithmetic. Weights are whole numbers up to 255, and six digits give their sum of products almost exactly, so one query reads a peak's place
and weight together. That alone gave 117. Looking for unpredicted peaks at 0.5 Da gave 69. `as_of` and `after` make it no cheaper. But they make
it work in a large lab, for 79% of entries in place of 12%, by removing the entries that would push the target out of the top ten.
[docs/reference/privacy.md](../docs/reference/privacy.md#what-a-permitted-researcher-can-learn) has the table.

**We were wrong to read that 12% as protection.** It was a weakness of our attack. A query that also carries four peaks which were found
already keeps the target in the top ten. With no special option, that rebuilt 66% of the chosen entries in a lab of 20 million within 300 queries.

We first tried expectation propagation over all likely peaks, on scores computed offline. It was unstable, and the best of 14 settings took
90 queries in the median of nine entries. We did not try to read several entries of a window at once, which could divide the cost by up to ten.

We have not defended against this. Rounded scores would break the exact decoding, which is new evidence for them, but they would change the
score's definition, and we expect halving sets of peaks to work as before. The documents say instead that only the access list protects a spectrum.

## The wider standard search

Guarded labs declined 10 ppm and fragments within 20 ppm, which is how most people search. They now accept precursors within 5 or 10 ppm, and fragments within 0.05 m/z or 20 ppm.
We wrote two attacks for them, and [the privacy page](../docs/reference/privacy.md#what-a-permitted-researcher-can-learn) has the table. It is for `nist-cho` with `massivekb-500`, and with `hela-maxquant` in its last column.

We had expected the danger in 0.05, as a step between 0.02 and 0.5. It gained nothing: 86 queries against 62. The narrow precursor did gain, from 28% of the entries to 65%, which `as_of` and `after` had already exceeded.
The surprise was an accident. Our first run used a library of annotated ions, and took 19 queries in the median with options that 0.2.0 accepts too. That run also stopped the script, which had assumed that every entry has four likely peaks.

## Checks

The seeded simulation runs the real decisions under 2,500 more schedules, with random policies and choices of labs. `chaos` changes
policies and uses up budgets at a third of its labs.

Seeds 31 to 34 gave 349 changes of policy and 2,729 decisions under 357 faults, with no violation. Eleven later runs, beside withdrawals and
slow links, found no breach of a policy or a budget either. One of those, seed 39 at bbae14f, missed the floor of good batches with 87.7%. Its
missing labs came while aggregators had slow links, and none had declined.

`scripts/plant-bugs` has three bugs of access, and **the check at first missed one**: a node that forgets its policy when it restarts. Its searches
were for entries of a lab's first deposit, which `chaos` had begun to withdraw, and after that they had no hits whatever the policy. They now use the
oldest deposit that is left, and the same seed catches the bug.
