# What limits 2,000 thin labs, and small batches without a wave

**The rule below is not in the product.** It is in 1456bcbb, with the settings and the script of these comparisons, and 16f5f748 takes it out.
It shortens the wait of a busy mesh by 105 to 150 ms. But **it gives no higher peak,** and just past the limit fewer batches are good. So the goal of 1.3 times the peak of 0.4.0 is still missed.

## The problem

Among 2,000 labs of 20,000 spectra, [the peak had not risen](thresholds.md#the-peak-among-2000-thin-labs). We wanted to know whether CPU or admission sets it, and to remove the largest cost.

## Where the time goes

We profiled a model: 500 labs in two regions that are 250 ms apart, with four leaves, on 8 cores of a Zen 5 whose other cores were very busy. At 550 batches of 10 a second, its labs got 242,000 requests a second.

| | µs for a batch and a lab | Shares |
|---|---|---|
| Lab | 12 | The index 25%, Linux 18%, other threads 11%, tokio 9%, the allocator 8% |
| Leaf | 5.7 | Its own code 39%, Linux 20%, the allocator 7%, copies 7% |
| Gateways, regionals and the directory | 5 | |

**The floor** of lab and leaf is about 6 µs, by estimate: 3 for the search, 1.4 to seal and copy 1.4 KB, and 1.9 for ten frames a second to each lab. They take three times that.
No function has over 3.5% of all CPU. Three quarters of the allocator's quick path is one read, of a free block that has left the cache.

So we looked for work to leave out. These took turns on one such mesh at 550 a second, for 5 s each. The first row comes from three runs on two meshes, and shows the noise. A fourth run had 80% good.

| | Cores | Frames to labs a second | Median wait, ms |
|---|---|---|---|
| As it is | 5.5 to 6.0 | 7,300 to 7,800 | 663 to 705 |
| No wave, and a floor of 0.4: the bound for any threshold | 4.1 | 5,300 | 494 |
| No wave, and guesses from one model for all researchers, which [K38](bugs/K38-guesses-give-away-sums-of-scores.md) forbids | 4.4 | 5,000 | 498 |
| Those guesses, and the wave | 5.2 | 7,300 | 678 |
| No wave and no threshold. A third run had 64% good | 5.3, 5.3 | 4,600 | 520 |
| A wave's ticks twice as long | 5.1 | 6,200 | 680 |

A thin lab has about one candidate for a query, so a threshold saves it one hit at most. The wave seemed to cost more than that.

## The rule

Among 256 or more labs, a standard search has no wave if its labs would return under 32,000 hits without thresholds. The gateway estimates that from the share of labs that have no bin for its spectra, and counts a large lab as 25 hits a spectrum.
The wait shows whether there was a wave, so the bins of a lab that blocks somebody play no part.

## Among 2,000 labs

One binary ran with and without the rule, by turns on 32 cores of an AMD EPYC (family 25), on seeds 7301 to 7303. Each rate lasted 6 s, and the host was calm. No checked answer was wrong, here or above.
The command at 1456bcbb is `scripts/thin-knobs BINARY SEED 440 506 572`, and `440,hits=0` switches the rule off.

| Batches a second | | Good | Median wait, ms | Cores | Frames to labs, thousands |
|---|---|---|---|---|---|
| 440 | Without | 100% | 671, 632, 647 | 22.4, 20.7, 20.7 | 27.6, 29.4, 28.6 |
| | With | 100% | 522, 511, 519 | 22.4, 21.2, 20.9 | 23.2, 23.6, 23.4 |
| 506 | Without | 100% | 671, 673, 674 | 22.2, 22.1, 22.5 | 26.7, 26.7, 27.3 |
| | With | 100% | 550, 548, 569 | 22.3, 22.2, 22.8 | 21.2, 21.6, 21.1 |
| 572 | Without | **79, 88, 94%** | 792, 791, 822 | 22.8, 23.5, 23.2 | 25.6, 25.6, 25.3 |
| | With | **72, 52, 66%** | 671, 729, 753 | 22.6, 22.2, 23.3 | 21.5, 24.4, 23.2 |

The rule removed five waves in six and a fifth of the frames, and added 6% to the bytes. **It saved no CPU.** In the first and third run with it, 572 followed other steps that had failed.

| Other options, with the rule | Result |
|---|---|
| No wave up to 100,000 hits | 83% good at 506, and 67 and 45% at 572 |
| Ticks of 100 ms in place of 60 | At 506, 15,700 frames took 22.5 cores, and the median was 647 ms. At 572, 78 and 53% were good |

We left the rule out because the peak is the main figure. It may lie anywhere between 506 and 572 either way, and the last rows suggest that the rule lowers it.
A next try should apply it only while requests hardly wait at the labs, with a later limit than that of [hurrying](thresholds.md#hurrying).

## CPU or admission

**Admission does not set the limit.** At 572 a second, gateways refused 2 to 12% of the batches, and another 4 to 9% were admitted and not good. In the model, halving the delay that gateways hear of did not help: 98% good for 99% at 650 a second, and 41% at 800.

**The labs and leaves wait for cores while a quarter of them idle.** Every step at 506 or 572 a second left the machine 71 to 78% busy, whether it passed or failed, and whether labs got 15,700 frames or 27,300. [That was so before](tier-costs.md#why-gateways-refuse-beside-idle-cores).
In a failing step of the model, leaves were 25 ms late with their frames on a third of a core each, and took turns with labs on the same cores. Full spells alternated with lulls, as gateways refused.
We did not find out why Linux leaves those cores idle, nor why far fewer frames take the same CPU.

## The bold home wave

[Its design](thresholds.md#the-bold-home-wave) had not been timed. We gave it one model for all researchers, and a margin of 4 in place of 8.5. Each row is one run.

| | Good | Median wait, ms | Cores | Frames to labs |
|---|---|---|---|---|
| The model at 550 a second: the plain wave with the same model | 99.3% | 678 | 5.2 | 7,300 |
| ... the bold wave | 75% | 717 | 6.1 | 15,000 |
| 2,000 labs at 440 a second: the plain wave without guesses | 100% | 671 | 22.4 | 27,600 |
| ... the bold wave, just after a step that failed | 64% | 870 | 23.1 | 38,300 |

**Among thin labs it loses.** A whole region gets urgent frames, and in the model 9% of the batches were repaired. We did not time it among dense labs, for which it was meant.

## A higher rank of the wave

A gateway could take the wave's fourth score for its tenth, which needs no model. We recorded 44,000 queries of the model, whose final tenth score was 0.156 on average.

| The wave's rank | 4 | 5 | 6 | 7 | 8 | 10 |
|---|---|---|---|---|---|---|
| Mean threshold | 0.112 | 0.102 | 0.094 | 0.088 | 0.082 | 0.073 |
| Too high | 3.1% | 0.56% | 0.08% | 0.007% | None | None |

The ranks that are safe gain little. With the fourth, 15% of the batches were repaired, and 59% were good.

## Wrong guesses

- **"The wave's frames are the largest cost."** The model has two gateways for the whole load, so nearly every beat has a wave, and their frames are a larger share than among 2,000 labs.
- **"The limit is the tail of the wait."** In the model, batches missed their deadline before any was refused. Among 2,000 labs, 120 ms more slack carried no more.
