# A repair is the whole batch

## The problem

[Guesses](guessed-thresholds.md) had cost robustness in three ways. A lab that missed its repair took its region out of the answer ([F1120](bugs/F1120-lab-that-misses-its-repair-takes-others.md)).
Among 2,000 labs, good batches had fallen from 99.98% to 99.7%. And nobody knew whether the fault tests ever met a guess.

We had each gateway print every request and reply of 3,210 batches among 2,000 labs.

- The risk was 2% for each batch, however small. So 1.1% of the guessed batches were repaired.
- A region there takes 220 ms beyond its round trip. A repair left after about 400 ms, and the median repaired batch ended at its cut-off.
- Guessing stops when more than one batch in 400 loses a lab. That is close to the 0.3% that we had measured, so the mesh had probably been sitting at that limit.
- Small batches were repaired before any lab had answered ([F1122](bugs/F1122-small-batch-is-searched-twice.md)).
- `chaos` can never guess. All its load comes from one researcher, and its labs are too small for ten hits.

## The options

| Option | Why it lost or won |
|---|---|
| Relays keep spare hits, enough for the loss of any one lab | Every batch would pay for it in every tier. Not built |
| Relays keep each lab's list for a second, and merge again without the lost lab | State and a message more in two tiers, and hedges take other paths. Not built |
| No guesses | Every answer takes 80 to 100 ms longer |
| **The repair has all spectra, each with its 2k-th best score as the threshold** | Chosen. One lab has at most k of those hits, so the threshold outlasts its loss |

The repair's replies then prove everything by themselves. The code that numbered a repair's spectra anew is gone.
A repair now costs the labs most of a search, so it must be rare. The risk is now the same for each spectrum, and lower ([patience.md](patience.md#the-guesses)).

## When a repair leaves

The new simulation failed on 6 seeds of 3,000. The stalled lab had held its region's first reply for 300 ms, and the region was too far for a second trip after that.
So the unheard labs are now asked again after 420 ms, even if three quarters have not answered. Busy labs are spared that, since it would double their work just when they are late.

Our first version also did this to batches that had waited for their wave. Among busy dense labs, 15% of the batches were then searched twice.
We also tried a repair once three fifths of the labs had answered, and had 3.5% of repairs under a light load with both. Those versions end at "Spare a batch that waited for its wave the early repair".

Among 2,000 labs a repair still ended within about 60 ms of the cut-off. With under 600 ms left, it now takes the urgent ticks.
Of 16,000 batches there, 1 was not good with that and 2 without, which shows no difference. Both are 99.99%.
So we forced a repair on 50 of 1,000 batches, on 12 cores. Then 11 lacked a healthy lab, against 28 with a slightly earlier build. Each urgent repair cost about 4,000 frames, or 0.7 s of one core.
At the real rate of repairs, that is about 1% of the CPU.

## Fault tests

`repair_drill_every` gives one search in so many a guess of 0.3. `chaos --seed 4105 --seconds 45 --wan global --set gateway.repair_drill_every=4` counted 525 guessed batches and 337 repaired ones, under 60 faults.
It found no violation in 11,934 spectra. Only 90.8% of its batches were good, against 92.1% with a later build and no drills.
On `lan`, seed 4109 had 343 repaired batches under 66 faults, 96.2% good batches and no violation.

## What is left

A lab that answers a search can still be missing from the answer, if it misses the repair. Among busy labs a repair seldom reaches the far regions in time, so there only the low risk protects them.
