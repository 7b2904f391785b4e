# W412: Under a flood of costly sightings, hardly any was finished

An independent tester of sightings found it at 6bac8522. No answer was wrong, and no release had it.

## How it showed

Eight labs shared five cores. With 32 requests in flight, each of 200 popular spectra, 127 of 128 ran to their deadline of 10 s.
[Cheaper sightings](../unidentified-spectra.md) did not end it. At 141b03b0 the probe's batch took 1.2 s alone, and of 235 in its flood, 29 were complete.

## Cause

A gateway let in 32 batches whatever they cost, since their options do not say that. At a lab they took turns, a part at a time. So they advanced together, and if there was no time for all, none ended.

## Options

| Option | Verdict |
|---|---|
| A lab finishes each researcher's sightings in order | Built, but by reasoning not enough. Under a lasting flood each job then begins just before its deadline |
| A lab refuses what it cannot finish | Not built. Each lab would refuse other batches, so most answers would still be partial |
| **The gateway lets in fewer of a researcher's batches once labs have run out of time for them** | Built, in `node/gateway/sightings_share.rs` |

A researcher's batches weigh four times as much after one that a quarter of the labs did not finish, and a sixteenth less after one that took under a quarter of its time.
The weights draw on a fair share like that of costly searches. One slow lab among five or more changes nothing. We did not measure the two changes apart.

## Figures

The probe keeps 32 batches in flight for 70 s. It ran once before the fix and once after it, and all 350 standard searches beside it were good both times.

| Sightings that were let in and complete | A batch alone | In the first 30 s | Afterwards |
|---|---|---|---|
| Before | 1.2 s | 6 of 99 | 23 of 136 |
| After, in a development build | 1.5 s | 46 of 73 | 57 of 57 |

Standard searches beside a flood were measured where it hurts most: four labs of a million spectra on one core, of a busy machine, with a development build. They were offered 400 batches of 100 a second for 8 s, which is more than they can take.
Four researchers kept 32 wide batches of sightings in flight. The runs took turns, and none of 6,000 checked answers was wrong.

| | First | Second | Third |
|---|---|---|---|
| Good batches a second, alone | 274 | 253 | 344 |
| Beside the flood | 224 | 261 | 224 |
| Sightings that were let in and complete | 18 of 36 | 24 of 29 | 25 of 25 |

**So the peak fell by a fifth on average there,** though the runs vary by as much. Each costly thread keeps a twentieth of a core, and that core had eight of them. We did not measure labs with cores of their own, or the old code.

## What is left

- The gateway learns only from batches that fail, so the first one or two deadlines of a flood are still lost.
- Each gateway learns by itself, and lets in two batches at the least. A batch that takes over half its deadline alone should be sent in smaller parts.

## Tests

The probe `flood_of_sightings_finishes_none`, `a_flood_is_cut_to_what_the_labs_finish_and_gets_its_room_back` in `node`, and `a_researchers_sightings_are_finished_one_after_another` in `lab`.
