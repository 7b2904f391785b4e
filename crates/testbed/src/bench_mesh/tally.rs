//! Counts that add up across machines.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::coverage::CoverageTally;
use super::lost_region::RegionTally;
use super::restarts::AfterKill;
use crate::checker::{GOOD_WAIT, Shortfall};

/// How many durations fell in each millisecond.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits(BTreeMap<u32, u64>);

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        *self.0.entry(wait.as_micros().div_ceil(1000) as u32).or_default() += 1;
    }

    pub fn absorb(&mut self, other: Waits) {
        add_all(&mut self.0, other.0);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// In milliseconds, rounded up; 0 if nothing was recorded.
    pub fn quantile(&self, quantile: f64) -> u32 {
        let mut left = (self.count() as f64 * quantile).ceil() as u64;
        let reached = self.0.iter().find(|&(_, &count)| {
            left = left.saturating_sub(count);
            left == 0
        });
        reached.map_or(0, |(&ms, _)| ms)
    }
}

pub fn add_all<K: Ord, V: Default + AddAssign>(
    sums: &mut BTreeMap<K, V>,
    more: impl IntoIterator<Item = (K, V)>,
) {
    for (key, value) in more {
        *sums.entry(key).or_default() += value;
    }
}

/// Who made an answer late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LateCause {
    /// Its last byte reached the load's socket over a deadline after the request's first had left.
    Gateway,
    /// It was written in time, and the researcher's simulated link made it late.
    Link,
    /// It would have been in time, had the load sent it when it was due and read it when it came.
    Load,
}

impl LateCause {
    /// `at_gateway` is by the kernel's stamps.
    pub fn of(at_gateway: Duration, on_the_way: Duration) -> LateCause {
        if at_gateway > GOOD_WAIT {
            LateCause::Gateway
        } else if at_gateway + on_the_way > GOOD_WAIT {
            LateCause::Link
        } else {
            LateCause::Load
        }
    }
}

/// What became of the batches that were scheduled in the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchTally {
    pub offered_spectra: u64,
    pub good_spectra: u64,
    /// By the second for which they were scheduled.
    pub offered: BTreeMap<u64, u64>,
    pub good: BTreeMap<u64, u64>,
    pub refused: BTreeMap<u64, u64>,
    pub coverage: CoverageTally,
    pub shortfalls: BTreeMap<Shortfall, u64>,
    /// What the mesh said, or the connection did, for a batch that was not good.
    pub reasons: BTreeMap<String, u64>,
    /// For each machine, the batches that lacked a healthy lab of its.
    pub missed_by_machine: BTreeMap<usize, u64>,
    pub answers: Waits,
    pub refusals: Waits,
    /// By the kernel's stamps, without the link and the load's own delays.
    #[serde(default)]
    pub refusals_at_gateway: Waits,
    #[serde(default)]
    pub late: BTreeMap<LateCause, u64>,
    /// How long after its time a batch was sent: the load's own fault, but part of the wait.
    pub send_delays: Waits,
    /// To be judged again, once it is known when the killed labs were back.
    #[serde(default)]
    pub after_kill: Vec<AfterKill>,
    #[serde(default)]
    pub lost_region: RegionTally,
}

impl BatchTally {
    const MAX_REASONS: usize = 32;

    pub fn count(&mut self, second: u64, spectra: u64, shortfall: Option<(Shortfall, String)>) {
        self.offered_spectra += spectra;
        *self.offered.entry(second).or_default() += 1;
        let Some((shortfall, reason)) = shortfall else {
            self.good_spectra += spectra;
            *self.good.entry(second).or_default() += 1;
            return;
        };
        *self.shortfalls.entry(shortfall).or_default() += 1;
        if shortfall == Shortfall::Refused {
            *self.refused.entry(second).or_default() += 1;
        }
        // Without their numbers, messages of one kind fall together.
        let reason: String = reason.chars().filter(|c| !c.is_ascii_digit()).take(120).collect();
        if self.reasons.len() < Self::MAX_REASONS || self.reasons.contains_key(&reason) {
            *self.reasons.entry(reason).or_default() += 1;
        }
    }

    /// For a batch that was counted as good, and lacked a lab that turns out to have been healthy.
    pub fn take_back(&mut self, second: u64, spectra: u64, reason: &str) {
        self.good_spectra -= spectra;
        *self.good.get_mut(&second).expect("the batch was counted as good") -= 1;
        *self.shortfalls.entry(Shortfall::HealthyLabMissing).or_default() += 1;
        *self.reasons.entry(reason.to_owned()).or_default() += 1;
    }

    pub fn not_good(&self) -> u64 {
        self.shortfalls.values().sum()
    }

    pub fn absorb(&mut self, other: BatchTally) {
        self.offered_spectra += other.offered_spectra;
        self.good_spectra += other.good_spectra;
        add_all(&mut self.offered, other.offered);
        add_all(&mut self.good, other.good);
        add_all(&mut self.refused, other.refused);
        self.coverage.absorb(other.coverage);
        add_all(&mut self.shortfalls, other.shortfalls);
        add_all(&mut self.reasons, other.reasons);
        add_all(&mut self.missed_by_machine, other.missed_by_machine);
        self.answers.absorb(other.answers);
        self.refusals.absorb(other.refusals);
        self.refusals_at_gateway.absorb(other.refusals_at_gateway);
        add_all(&mut self.late, other.late);
        self.send_delays.absorb(other.send_delays);
        self.lost_region.absorb(other.lost_region);
        self.after_kill.extend(other.after_kill);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_is_the_gateways_only_if_the_kernels_stamps_say_so() {
        let cause = |times: [u64; 2]| {
            let [at_gateway, on_the_way] = times.map(Duration::from_millis);
            LateCause::of(at_gateway, on_the_way)
        };
        let causes = [[1001, 40], [980, 40], [940, 40]].map(cause);
        assert_eq!(causes, [LateCause::Gateway, LateCause::Link, LateCause::Load]);
    }
}
