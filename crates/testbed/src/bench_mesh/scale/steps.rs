//! The steps of a run, and the choice of the size to hold.

use std::str::FromStr;

use super::rendezvous::Counts;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    pub batches_per_s: f64,
    /// `None` stands for the largest that has passed so far.
    pub mean_batch: Option<f64>,
    pub seconds: u64,
    pub fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Nodes and labs are killed halfway.
    Kill,
    /// A region is cut off for the middle third.
    Cut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PassBy {
    /// A `coverage_share` of 99%, with at most 1% refused.
    Coverage,
    /// A `good_share` of 99%.
    Good,
}

impl FromStr for Step {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Step, Self::Err> {
        let (figures, fault) = match text.rsplit_once(':') {
            Some((figures, "kill")) => (figures, Some(Fault::Kill)),
            Some((figures, "cut")) => (figures, Some(Fault::Cut)),
            _ => (text, None),
        };
        let parse = || {
            let [rate, mean, seconds] = *figures.split(':').collect::<Vec<_>>() else {
                return None;
            };
            let in_range = |mean: &f64| (1.0..=200.0).contains(mean);
            Some(Step {
                batches_per_s: rate.parse().ok().filter(|&rate| rate > 0.0 && rate <= 1e5)?,
                mean_batch: if mean == "best" {
                    None
                } else {
                    Some(mean.parse().ok().filter(in_range)?)
                },
                seconds: seconds.parse().ok().filter(|seconds| (1..=86_400).contains(seconds))?,
                fault,
            })
        };
        parse().ok_or("a step is like 400:100:30, 400:best:180:kill or 400:10:90:cut, with a mean from 1 to 200")
    }
}

pub(super) fn least_mean(steps: &[Step]) -> f64 {
    steps.iter().filter_map(|step| step.mean_batch).reduce(f64::min).unwrap_or(100.0)
}

/// The largest mean of the steps that passed, or else the least of all.
pub(super) fn best_mean(steps: &[Step], counts: &[Counts], pass_by: PassBy) -> f64 {
    let passed = steps.iter().zip(counts).filter(|(_, counts)| match pass_by {
        PassBy::Coverage => counts.coverage_share() >= 0.99 && counts.refused_share() <= 0.01,
        PassBy::Good => counts.good_share() >= 0.99,
    });
    passed.filter_map(|(step, _)| step.mean_batch).fold(least_mean(steps), f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_size_that_passed_is_held() {
        let steps =
            ["4:25:30", "4:50:30", "4:100:30", "4:best:180:kill"].map(|s| s.parse().unwrap());
        let hold =
            Step { batches_per_s: 4.0, mean_batch: None, seconds: 180, fault: Some(Fault::Kill) };
        assert_eq!(steps[3], hold);
        assert!(["4:25", "4:300:30", "4:25:30:kil"].iter().all(|s| s.parse::<Step>().is_err()));

        let counts =
            |good, covered| Counts { offered: 100, good, refused: 0, healthy: 1000, covered };
        let seen = [counts(100, 1000), counts(50, 995), counts(0, 900)];
        assert_eq!(best_mean(&steps, &seen, PassBy::Coverage), 50.0);
        assert_eq!(best_mean(&steps, &seen, PassBy::Good), 25.0);
        assert_eq!(best_mean(&steps, &[Counts::default(); 3], PassBy::Coverage), 25.0);
    }
}
