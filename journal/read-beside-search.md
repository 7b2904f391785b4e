# The directory is read beside the search

## The problem

Round trips explain about 350 ms of a batch's wait, and the median was 560. Traces put 145 ms into the read of the directory, for which every batch waited.
Five mechanisms mended a pin that was out of date: extension, the next try, the fallback, a second search, and a wait for `as_of`.

## The options

| Option | Why it lost or won |
|---|---|
| Send at once, have every lab vouch, and start again if the read differs | An earlier prototype. No bin or ceiling could spare a lab, and `chaos --seed 3` fell from 97.5% good to 89% |
| A lab names its state, and the gateway compares only that with the read | A read also has deposits from after the batch came, of which a near lab had not heard when it searched. We estimated two such labs a batch among 2,000, each a second trip. Not built |
| Ask all labs to vouch only once the read is late | All batches of an election's first 370 ms would be searched twice. Not built |
| Drop a merged reply whole if one lab's retirements differ | One withdrawal would repeat a region's work for every batch in flight. Not built |
| **A lab names its state and vouches if that is free. Each reply is verified for each spectrum** | Chosen |

A lab of one or two nodes needs nobody's word to vouch, so the usual reply says nothing more than before. Only the exceptions are listed: labs beyond their pins, and labs that were spared or have three nodes.
A lab owes the lower of the read's count and its own word, unless the higher comes with a retirement ([G32](bugs/G32-answer-has-neither-reading.md)).

**One rule.** A merged list over too much data is still exact if none of the surplus is in it. So a retirement, a suspension or a lost lab matters only for the spectra in whose top k it has a hit.
A threshold matters only if it is above the final k-th score. `findings.rs` checks just these two things, and the rest is asked again. [Guessed thresholds](guessed-thresholds.md) then needed no rule of their own.

- **A lab that the read shows changed is asked again at once,** though its first reply will mostly do. So it gets its exact pin no later than before. We estimate five such labs a batch among 2,000. Its cost was not measured apart, and it is the first thing to try without.
- **A leaf does not spare a lab whose outline is beyond the pin.** Outlines come before publication, so the lab's word saves a second trip, with no new message.
- **The first wave is waited for whole while the read is out.** It then never ends sooner than it used to unless it is complete. Ending it at half after 100 ms had cost the prototype a third of its good batches near the limit.
- **Quick reads, look-ups and costly searches still wait for the read.** They would gain little, and a wasted search costs them more.

## What it gained by itself

On six cores at 40 batches a second, 32 dense labs waited 503 ms in the median against 535 with 0.2.0, on one seed. 200 thin labs waited 543, where 0.2.0 took 585 on another seed. The read had hidden the first wave, so most of the gain needs the guesses.
`chaos --seed 3` had 97.1% good batches and no violation.

It is no saving of code: `search/gateway` is about 220 lines longer. Nor is it one of CPU. A gateway now routes each batch twice and goes through its labs several more times, and took 94 µs a spectrum for 79 in that pair of runs.
With 2,000 labs at 450 batches a second on 32 cores, a build with this change and the cheaper wire, but no guesses, had a median of 789 ms and 97.2% good, against 755 and 99.9% for 0.2.0. Its gateways used 2.43 cores for 2.02. That was not traced.

## What went wrong

- A round remembered a lab's furthest known count, although it had asked for the lower one that the lab owed. Both simulations found the wrong answers in their first run.
- A lab that had once failed to vouch stayed hopeless after the read, and missed its repairs. Exactness held, so only a new test found it, which demands full coverage where there is no fault.
- The short promise check showed a lab `unproven` in six look-ups, in one spell. By reading, a node of another era was asked again for an exact pin, which it refuses once it has moved on. It may now vouch again, and the next run showed none.
- Dropping alarms that had outlived their purpose, and sending 1 in place of 0 as the first threshold, failed three tests of the simulated overload. Both were undone. Those tests react to very small changes of timing.
- The first two stagings of F782 passed without its fix.

## What it costs

- A query can reach a lab that was suspended after the view was read. Its hits never reach the answer.
- A lab can now name a count that the directory does not have in any answer, and not only in an outage or a first wave. That is a plausible lie about its own data.
- If a lab with a hit in the answer is lost too late for a repair, the labs of its merged reply are missing too.
