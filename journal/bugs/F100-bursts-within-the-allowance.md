# F100: bursts of searches just within their allowance kept a lab from others

Found by the reviewer of an earlier fix.

## How it showed

One query in eight was for a peptide with 20,000 replicates, with the widest standard options. Four such batches every 1.5 s cost another researcher
the lab in a third to a half of their answers. `checks/probes/floods/bursts_within_the_allowance_block_lab.py` shows it.

## Cause

[C7](C7-common-peptide-blocks-lab.md) sets aside a search that overruns its allowance. With the widest standard options, that is 2 s for a full batch
even in a small lab. The ordinary threads took the oldest job first, and a burst is over before the leaf has begun to shed it. The leaf then shed the others'
batches behind it, and its delay made the gateway refuse them. A burst of many cheap batches did the same.

## Fix

A researcher who has lately used over a quarter of a lab's ordinary threads *gives way* (`search/src/lab/turns.rs`). Each of their requests is then a job of its own, and such jobs
get at most half of the time while any other waits. They get nobody else refused at the lab.

The lab tells its leaf of each such request, and of the age of the queue that it joins. The leaf counts that age as the request's delay, and then forgets the request.
So a flood, which finds the queue long, is still cut and refused. A burst finds it short, and no longer begins a cut that could only hit the others.

## Tests

- `a_researcher_who_has_used_much_time_gives_way_and_the_leaf_is_told`, in `lab/src/serving/search_job/tests/fairness.rs`.
- The two in `search/tests/overload/turns.rs`, whose labs use the same `Turns`. With bursts, 65% of the others' batches were good without the rule, and 97% with it.

## Cost

The search protocol has a new message. Each part of a job takes two more readings of the thread's clock, and a lock. The requests of a researcher who gives way are not searched together.

Of a flood that gave way on a full mesh, 1 to 3% were let in and came back partial in simulation, against up to 1.5% before. A burst that is too large for its deadline is no longer
partly refused. Its first batches are complete, and the others lack the lab. The others may still lose a batch while a first burst uses up its researcher's share.

## Review

The fix was incomplete. The leaf forgot a request that gave way, so nothing was ever hopeless behind it. A flood of ten times the peak with a deadline of 60 s then built a queue that
stood for over 15 s, and its age kept the lab's cut so high that it hit the others too. From its eighth second, they had 30% good batches for 15 s, against 87% without the rule.

The leaf now remembers such requests, and sends nothing more of the *same* researcher behind one that is hopeless. Over the flood's first 30 s the others have 95% good batches,
against 67% before and 74% without giving way. They still lose about 4 s of them. The test is `a_flood_that_gives_way_builds_no_queue_that_keeps_the_others_out_for_long`.

By reading, a lab gains little by a false notice. A long queue claims no more than a late reply would. A short one hides its delay, so that batches wait for it until their deadline, but no longer.

That second part was only read. A lab that claims to give way and never answers is sent nothing more of a researcher after three quarters of a deadline, so the list is bounded for each researcher.
But if it withholds its pongs too, those entries stayed until its link closed, and each request and reply scanned them. Each new notice now drops those that are older than the longest deadline.
The test is `a_lab_that_withholds_its_pongs_cannot_make_its_leaf_keep_old_requests`.
