//! What a run asks of the mesh, and when. All of it follows from the flags, so that several
//! machines agree on it without talking, and two commits get the same.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use api::MAX_BATCH_SPECTRA;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::slow_labs::Slowdown;

const STALL: Duration = Duration::from_secs(30);
const DEPOSIT_PERIOD: Duration = Duration::from_secs(60);
/// The researcher who offers `--greedy-batches-per-s`.
const GREEDY_RESEARCHER: u32 = 0;

/// The defaults are the standard workload of `docs/evaluation/measuring.md`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct Workload {
    /// Batches offered a second, by all researchers together, at random times.
    #[arg(long, default_value_t = 50.0)]
    pub batches_per_s: f64,
    /// The mean spectra in a batch. Sizes run from 1 to 200, by a power law.
    #[arg(long, default_value_t = 100.0)]
    pub mean_batch: f64,
    /// How long to measure.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub seconds: u64,
    /// Seconds of the same load before measuring. Its answers must be right, but need not be good.
    #[arg(long, default_value_t = 5)]
    pub warm_up: u64,
    /// How many query spectra, drawn at random from those answered, to check against the oracle.
    #[arg(long, default_value_t = 1000)]
    pub check: usize,
    /// Stall no lab. Otherwise 1% of them, and at least one, are stopped for 30 s at a time.
    // This switch, --no-deposits and --hot-bins choose another workload, and speed nothing up. They
    // are off because the goals are set for the standard one. Turn one on to see what its part
    // costs: stalls raised the median wait by 0.2% (journal/results-0.1.md).
    #[arg(long)]
    pub no_stalls: bool,
    /// Deposit nothing. Otherwise each lab deposits 1,000 spectra a minute.
    #[arg(long)]
    pub no_deposits: bool,
    /// A score floor for every search.
    #[arg(long)]
    pub min_score: Option<f64>,
    /// Put 80% of the queries in a fifth of the precursor bins.
    #[arg(long)]
    pub hot_bins: bool,
    /// One researcher offers this many batches a second on top. They are counted apart.
    #[arg(long, default_value_t = 0.0)]
    pub greedy_batches_per_s: f64,
    /// At this second, kill the directory's leader, a gateway, and an aggregator of each tier.
    #[arg(long, value_name = "SECOND")]
    pub kill_at: Option<u64>,
    /// At --kill-at, kill all of this region's aggregators, gateways and replicas instead. Its labs
    /// must be covered again within 15 s. Its researchers use the next region's gateways throughout.
    #[arg(long, value_name = "N", requires = "kill_at")]
    #[serde(default)]
    pub kill_region: Option<u32>,
    /// At --kill-at so many labs are killed too, and started again. Only a step does that.
    #[arg(skip)]
    #[serde(default)]
    pub killed_labs: usize,
    /// This region is cut off during the middle third of the measured time. Only a step has that.
    #[arg(skip)]
    #[serde(default)]
    pub cut_region: Option<u32>,
    /// Make only so many batches, beforehand, and send them again and again. It is for rates at
    /// which the load could not make them fast enough.
    #[arg(long, value_name = "N")]
    pub distinct_batches: Option<NonZeroUsize>,
    /// Keep the load on the last N cores, and the nodes on the others.
    #[arg(long, value_name = "N")]
    pub load_cores: Option<usize>,
    /// Deal labs and aggregators onto 8 machines with cores of their own, and stop one of those for
    /// this share of the time. The spell moves on every 5 s. With 0, none is stopped.
    #[arg(long, value_name = "SHARE", conflicts_with_all = ["slow_cores", "slow_cpu"])]
    #[serde(default)]
    pub starve: Option<f64>,
    #[command(flatten)]
    #[serde(default)]
    pub slowdown: Slowdown,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// Batches with one number have the same body.
    pub number: u64,
    pub scheduled: Duration,
    pub researcher: u32,
    pub spectra: usize,
    pub greedy: bool,
}

#[derive(Clone, Debug)]
pub struct Stall {
    pub lab: usize,
    pub during: Range<Duration>,
}

/// Times count from the start of the warm-up.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub batches: Vec<Batch>,
    pub stalls: Vec<Stall>,
    /// In order.
    pub killed_labs: Vec<usize>,
    /// For each lab, when its deposits are due.
    pub deposits: Vec<Vec<Duration>>,
}

impl Workload {
    pub fn measured(&self) -> Range<Duration> {
        Duration::from_secs(self.warm_up)..Duration::from_secs(self.warm_up + self.seconds)
    }

    /// When nodes are killed, if any are.
    pub fn kill_time(&self) -> Option<Duration> {
        Some(self.measured().start + Duration::from_secs(self.kill_at?))
    }

    /// The region that is cut off, and when.
    pub fn cut(&self) -> Option<(u32, Range<Duration>)> {
        let (Range { start, end }, third) =
            (self.measured(), Duration::from_secs(self.seconds / 3));
        Some((self.cut_region?, start + third..end - third))
    }

    /// The labs to kill, in order. None is stalled in this run, so there may be fewer than asked for.
    pub fn labs_to_kill(&self, seed: u64, labs: usize) -> Vec<usize> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let stalls = self.stalls(labs, &mut random);
        let never_stalled = (0..labs).filter(|&lab| stalls.iter().all(|stall| stall.lab != lab));
        let mut chosen = never_stalled.choose_multiple(&mut random, self.killed_labs);
        chosen.sort();
        chosen
    }

    pub fn schedule(&self, seed: u64, labs: usize, researchers: u32) -> Schedule {
        // Faults come first, so that they do not change with the rate.
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Schedule {
            stalls: self.stalls(labs, &mut random),
            killed_labs: self.labs_to_kill(seed, labs),
            deposits: self.deposits(labs, &mut random),
            batches: self.batches(researchers, &mut random),
        }
    }

    fn batches(&self, researchers: u32, random: &mut ChaCha8Rng) -> Vec<Batch> {
        let sizes = BatchSizes::with_mean(self.mean_batch);
        let others = u32::from(self.greedy_batches_per_s > 0.0 && researchers > 1)..researchers;
        let mut batches = Vec::new();
        for span in [Duration::ZERO..self.measured().start, self.measured()] {
            let length = span.end - span.start;
            for (rate, greedy) in [(self.batches_per_s, false), (self.greedy_batches_per_s, true)] {
                // A Poisson process, given its count. One size from each quantile keeps the mean.
                let count = (rate * length.as_secs_f64()).round() as usize;
                for quantile in 0..count {
                    let researcher = random.random_range(others.clone());
                    batches.push(Batch {
                        number: batches.len() as u64,
                        scheduled: span.start + length.mul_f64(random.random()),
                        researcher: if greedy { GREEDY_RESEARCHER } else { researcher },
                        spectra: sizes
                            .at((quantile as f64 + random.random::<f64>()) / count as f64),
                        greedy,
                    });
                }
            }
        }
        batches.sort_by_key(|batch| batch.scheduled);
        let distinct = self.distinct_batches.map_or(batches.len(), usize::from);
        for later in distinct..batches.len() {
            let Batch { number, spectra, .. } = batches[later - distinct];
            batches[later] = Batch { number, spectra, ..batches[later] };
        }
        batches
    }

    /// Each stall begins as another ends, and their beginnings are evenly spaced.
    fn stalls(&self, labs: usize, random: &mut ChaCha8Rng) -> Vec<Stall> {
        let mut turns: Vec<usize> = (0..labs).collect();
        turns.shuffle(random);
        if self.no_stalls {
            return Vec::new();
        }
        let at_once = labs.div_ceil(100) as u32;
        let gap = STALL / at_once;
        // Even a short run sees a stall begin, half a gap after its warm-up.
        let first_end = (self.measured().start + gap / 2).as_nanos() % gap.as_nanos();
        let ends = (0..).map(|n| Duration::from_nanos(first_end as u64) + gap * n);
        let spans = ends.filter(|end| !end.is_zero()).map(|end| end.saturating_sub(STALL)..end);
        let stalls =
            turns.into_iter().cycle().zip(spans).map(|(lab, during)| Stall { lab, during });
        stalls.take_while(|stall| stall.during.start < self.measured().end).collect()
    }

    fn deposits(&self, labs: usize, random: &mut ChaCha8Rng) -> Vec<Vec<Duration>> {
        let of_one_lab = |_| {
            let first = DEPOSIT_PERIOD.mul_f64(random.random());
            let times = (0..).map(|n| first + DEPOSIT_PERIOD * n);
            times.take_while(|&time| !self.no_deposits && time < self.measured().end).collect()
        };
        (0..labs).map(of_one_lab).collect()
    }
}

/// Size `n` has a weight of `n^exponent`. A mean of 100.5 makes all sizes equally likely; a mean
/// of 10 makes most batches tiny and a few full.
struct BatchSizes {
    cumulative: Vec<f64>,
}

impl BatchSizes {
    fn with_mean(mean: f64) -> BatchSizes {
        let weights = |exponent: f64| {
            let relative = |n| n as f64 / MAX_BATCH_SPECTRA as f64;
            (1..=MAX_BATCH_SPECTRA).map(move |n| relative(n).powf(exponent))
        };
        let (mut low, mut high) = (-40.0, 10_000.0);
        for _ in 0..60 {
            let middle = (low + high) / 2.0;
            let weighted: f64 = weights(middle).zip(1..).map(|(w, n)| w * f64::from(n)).sum();
            if weighted / weights(middle).sum::<f64>() < mean {
                low = middle;
            } else {
                high = middle;
            }
        }
        let total: f64 = weights(low).sum();
        let cumulative = weights(low).scan(0.0, |sum, weight| {
            *sum += weight / total;
            Some(*sum)
        });
        BatchSizes { cumulative: cumulative.collect() }
    }

    fn at(&self, quantile: f64) -> usize {
        (self.cumulative.partition_point(|&share| share <= quantile) + 1).min(MAX_BATCH_SPECTRA)
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        workload: Workload,
    }

    fn workload(flags: &str) -> Workload {
        Flags::parse_from(["bench"].into_iter().chain(flags.split(' '))).workload
    }

    #[test]
    fn batch_sizes_have_the_mean_asked_for() {
        for (mean, least, most) in [(1, 1, 1), (10, 1, 200), (100, 1, 200), (200, 200, 200)] {
            let workload = workload(&format!("--batches-per-s 400 --mean-batch {mean}"));
            let batches = workload.schedule(1, 10, 10).batches;
            let sizes: Vec<usize> = batches.iter().map(|batch| batch.spectra).collect();
            assert_eq!(sizes.len(), 400 * 35);
            let found = sizes.iter().sum::<usize>() as f64 / sizes.len() as f64;
            assert!((found / f64::from(mean) - 1.0).abs() < 0.005, "{found} for {mean}");
            assert_eq!((sizes.iter().min(), sizes.iter().max()), (Some(&least), Some(&most)));
        }
    }

    #[test]
    fn one_lab_in_a_hundred_is_stalled_at_every_moment() {
        let workload = workload("--seconds 180");
        for (labs, stalled) in [(6, 1), (200, 2), (250, 3), (2000, 20)] {
            let stalls = workload.schedule(1, labs, 10).stalls;
            assert!(stalls.iter().all(|stall| !stall.during.is_empty()), "it would never end");
            for moment in (0..1850).map(|tenths| Duration::from_millis(100 * tenths)) {
                let now = stalls.iter().filter(|stall| stall.during.contains(&moment));
                assert_eq!(now.count(), stalled, "{labs} labs at {moment:?}");
            }
        }
    }
}
