# Thresholds that cost no wait

## The problem

With [the read beside the search](read-beside-search.md), the first wave still held every other lab back for over 100 ms. An earlier prototype guessed thresholds by a regression.
It won among thin labs, and cost dense ones 15% more CPU. It covered nothing if a lab missed a repair, and nobody had looked at its privacy.

## The design

- **Exactness is not the guesser's business.** The gateway verifies every threshold. A lab that misses its repair is dropped, and what its hits may have displaced is asked for again.
  If time runs out, those labs go too, so the answer is partial and exact. No batch needs to be refused.
- **A repair starts when three quarters of the labs are heard,** and goes to the unheard ones too, which are the far ones.
- **Guess or wave is a share, and not a choice.** The wave's own labs start from guesses, where they had no threshold. That pays for some far labs to start at once too.
  With w the wave's share, g the mean guess and W the mean threshold after the wave, the share that goes at once is (wW + 0.01) / (W − g). From 1 on there is no wave, but for one batch in 50.
  The mean threshold stands in for CPU here, and the 0.01 was not tuned.
- **Repairs run up a debt,** also those that unused guesses would have needed. Guessing stops beyond about one repair in 16 batches, or one missed repair in 400.
- **Privacy.** Only searches of all labs teach the model, so its tables have nothing that a lab could not have seen. Scores go in by lessons of 1,000 or more, at most half from one researcher.
  Two researchers who fill a lesson together could still isolate sums over a third one's batch. That is not proved to be less than a wave's thresholds tell, and the privacy page says what is left.

## The margins

The first build gained little: 509 and 516 ms among thin labs. Its guesses were far lower than the prototype's. We recorded one run of each kind, and replayed it. The later runs have other seeds.

| Mean guess, and the share of batches with one too high | Thin: k-th score 0.178, wave 0.108 | Dense: 0.207, wave 0.142 |
|---|---|---|
| Margins by the precursor's density alone | 0.051, 0.5% | 0.041, 1.0% |
| By the count of peaks too | 0.075, 0.5% | 0.063, 0.9% |
| And twice the risk | 0.079, 0.9% | 0.067, 1.5% |
| **And charges beyond 3 counted as rarer** | 0.080, 1.2% | 0.102, 1.0% |
| In place of the last: nothing learnt from the first 200 queries | 0.080, 0.8% | 0.067, 1.5% |
| In place of the last: margins that trade outliers against height | 0.082, 1.3% | 0.071, 2.2% |

A margin follows the worst sample of its class. The empty spectra by which a new mesh is tested for readiness had set the densest class's margin to 0.
A researcher can do the same on purpose, which costs others the gain and nothing else. The gain from charges may be partly an effect of slicing the dense labs.

## Results

Each run had six cores for nodes and load together, and lasted 12 to 15 s. The rest of the machine was very busy. No checked answer was wrong.

| Mesh, batches a second, seed | Build | Median and p99, ms | Good | Cores | Directory, µs a spectrum |
|---|---|---|---|---|---|
| 200 of 100,000, 40, 27004 | 0.2.0 | 585, 878 | 100% | 3.00 | 34 |
| | Guesses | 445, 905 | 100% | 3.76 | 51 |
| The same, 27006 | 0.2.0 | 580, 815 | 100% | 3.05 | 34 |
| | No guesses | 539, 851 | 100% | 2.63 | 34 |
| | Guesses | 440, 817 | 99.5% | 3.64 | 50 |
| 32 of 4 million in a slice of 0.05, 40, 27004 | 0.2.0 | 535, 671 | 100% | 2.20 | 23 |
| | No guesses | 503, 617 | 100% | 2.38 | 32 |
| | Guesses | 417, 728 | 100% | 2.70 | 34 |
| The same, 27006 | 0.2.0 | 540, 651 | 100% | 2.12 | 22 |
| | Guesses | 413, 717 | 100% | 2.21 | 27 |
| 640 of 20,000, 160 of mean 10, 27004 | 0.2.0 | 699, 971 | 99.5% | 5.03 | 131 |
| | Guesses | 540, 971 | 99.4% | 5.13 | 173 |

Guesses by themselves save 85 to 100 ms. Of the guessed batches, 1.4 to 3.4% were repaired. The waits are 0.76 to 0.78 of those of 0.2.0, where we aimed at 0.72 for thin labs and 0.85 for dense ones.

**"No more CPU" is not shown.** Every run with guesses used more. The directory does the same work in all runs, so its column shows how much the machine's speed varied, which is as much as the differences.
The one pair with an equal speed has 13% more for dense labs. The three batches that were not good in seed 27006 lacked a lab as `deadline`, and may have been late repairs. They were not traced.

## Not done

- Guesses were not run on real spectra, or on 2,000 labs. Only tests show that they stop when the scores fall.
- Thresholds are not raised for work that already waits at a leaf or a lab, and nothing comes near 0.36 at full size. A raised threshold would have to come back with its reply, to be verified.
- Only searches with the default options are guessed. Each gateway learns alone, and needs 2,000 spectra after each start.
