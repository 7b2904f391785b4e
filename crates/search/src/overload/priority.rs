//! The order in which batches are given up, after DAGOR (Zhou et al., SoCC 2018).
//!
//! A batch's *rank* is a draw between 0 and 1, times a weight that grows with what its researcher
//! has sent lately. Its priority is minus the logarithm of that. So under any cut all light
//! researchers keep the same share of their batches, and all heavy ones the same amount.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A researcher is light until they have lately sent more than this many default spectra.
const ALLOWANCE: f64 = 600.0;
/// From then on their weight is their rate, in multiples of this. It is far under the least rate of
/// a heavy researcher, so a cut can move freely among those before it touches anybody else.
const UNIT_RATE: f64 = 10.0;
/// A cut this low stops only heavy researchers.
pub(super) const HEAVY_ONLY: f64 = -0.5;
/// A batch for only some labs is of no use without them, and costs the others nothing. Its rank is
/// scaled by their share of the mesh, which counts as no less than this.
const LEAST_LAB_SHARE: f64 = 1.0 / 16.0;
/// Rates and means are taken over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A run that is being refused pauses for seconds, and must not pass for light after that.
const LONG_MEMORY: Duration = Duration::from_secs(10);
/// A batch counts as no more than a full one of the dearest standard search. Costly searches have
/// limits of their own.
const MOST_WORK: f64 = 5000.0;
const FULL_BATCH: f64 = 200.0;
/// A refused batch is never read, so it counts as the latest admitted one. What that had beyond a full
/// default batch is believed only for about this long, or it would get all that follow it refused.
const SIZE_BELIEVED: Duration = Duration::from_secs(2);
/// A cut gains nothing by stopping less than this share of the work.
const NEGLIGIBLE: f64 = 0.3;
/// Its multiples fill the range from 0 to 1 more evenly than random numbers do.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// In thousandths. The lowest is given up first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority(i16);

impl Priority {
    pub(super) fn of(value: f64) -> Priority {
        Priority((value * 1000.0) as i16)
    }

    pub(super) fn value(self) -> f64 {
        f64::from(self.0) / 1000.0
    }

    pub(super) fn of_rank(rank: f64) -> Priority {
        Priority::of(-rank.ln())
    }

    pub(super) fn rank(self) -> f64 {
        (-self.value()).exp()
    }

    /// Whether only a heavy researcher's batch can have it.
    pub(crate) fn is_heavy(self) -> bool {
        self.value() < HEAVY_ONLY
    }

    /// For a batch that asks only this share of the mesh's labs.
    pub(crate) fn for_lab_share(self, share: f64) -> Priority {
        Priority::of_rank(self.rank() * share.max(LEAST_LAB_SHARE))
    }
}

/// A gateway's record of how much each researcher has sent lately.
#[derive(Default)]
pub(super) struct ResearcherRates {
    researchers: FxHashMap<CompactString, Sender>,
    pruned: Option<Instant>,
    draw: f64,
    pub heavy: (usize, f64),
}

struct Sender {
    /// Default spectra a second, as of `updated`.
    rate: f64,
    /// What was sent within about [`LONG_MEMORY`], with no batch as more than a full default one.
    sent: f64,
    used: f64,
    reserved: f64,
    updated: Instant,
    /// What the latest batch was counted as, before it was read.
    guess: f64,
    /// A batch is ranked before it is read, so it is taken to be as large as the one before.
    latest_work: f64,
    latest_admitted: Instant,
}

impl Sender {
    fn count(&mut self, work: f64, already: f64) {
        self.rate += work / MEMORY.as_secs_f64();
        self.sent += (work.min(FULL_BATCH) - already).max(0.0);
    }

    fn weight(&self) -> f64 {
        if self.sent.max(self.rate * MEMORY.as_secs_f64()) <= crate::knob("allow", ALLOWANCE) {
            return 1.0;
        }
        self.rate.max(self.used.max(600.0) / LONG_MEMORY.as_secs_f64()) / crate::knob("unit", UNIT_RATE)
    }
}

impl ResearcherRates {
    /// A draw for a new batch, and its researcher's weight. A refused batch counts too.
    pub fn draw(&mut self, researcher: &str, now: Instant) -> (f64, f64) {
        if self.pruned.is_none_or(|pruned| now - pruned > MEMORY) {
            self.researchers.retain(|_, it| it.sent * decay(now - it.updated, LONG_MEMORY) > 0.5);
            self.pruned = Some(now);
            let heavy = self.researchers.values().filter(|it| it.weight() > 1.0 && now - it.updated < 3 * MEMORY);
            let count = heavy.clone().count();
            self.heavy = (count, heavy.map(|it| it.used).sum::<f64>() / count.max(1) as f64);
        }
        let sender = self.researchers.entry(researcher.into()).or_insert(Sender {
            rate: 0.0,
            sent: 0.0,
            used: 0.0,
            reserved: 0.0,
            updated: now,
            guess: 0.0,
            latest_work: 1.0,
            latest_admitted: now,
        });
        let elapsed = now - std::mem::replace(&mut sender.updated, now);
        sender.rate *= decay(elapsed, MEMORY);
        sender.sent *= decay(elapsed, LONG_MEMORY);
        sender.used *= decay(elapsed, LONG_MEMORY);
        let weight = sender.weight();
        let belief = decay(now - sender.latest_admitted, SIZE_BELIEVED);
        sender.guess = sender.latest_work.min(FULL_BATCH)
            + (sender.latest_work - FULL_BATCH).max(0.0) * belief;
        sender.sent += sender.guess.min(FULL_BATCH);
        self.draw = (self.draw + GOLDEN_RATIO).fract();
        (self.draw, weight)
    }

    pub fn reserve(&mut self, researcher: &str) -> f64 {
        self.researchers.get_mut(researcher).map_or(0.0, |it| {it.reserved += it.guess; it.guess})
    }
    pub fn unreserve(&mut self, researcher: &str) -> f64 {
        self.researchers.get_mut(researcher).map_or(0.0, |it| std::mem::take(&mut it.reserved))
    }

    pub fn is_heavy(&self, researcher: &str) -> bool {
        self.researchers.get(researcher).is_some_and(|it| it.weight() > 1.0)
    }

    pub fn credit(&self, researcher: &str) -> f64 {
        if self.researchers.get(researcher).is_some_and(|it| it.used < self.heavy.1) { crate::knob("qcr", 200.0) } else { 0.0 }
    }

    pub fn note_work(&mut self, researcher: &str, work: f64) {
        if let Some(sender) = self.researchers.get_mut(researcher) {
            (sender.latest_work, sender.latest_admitted) = (work.min(MOST_WORK), sender.updated);
            sender.count(sender.latest_work, sender.guess);
            sender.used += sender.latest_work;
        }
    }
}

/// The priorities of the work that has come to a node lately.
#[derive(Default)]
pub(super) struct RecentPriorities {
    /// For each whole step of priority, lowest first: the work, and the same times its rank.
    steps: BTreeMap<i16, (f64, f64)>,
    updated: Option<Instant>,
}

impl RecentPriorities {
    pub fn add(&mut self, priority: Priority, work: f64, now: Instant) {
        let kept = decay(now - self.updated.replace(now).unwrap_or(now), MEMORY);
        self.steps.retain(|_, step| {
            *step = (step.0 * kept, step.1 * kept);
            step.0 > f64::EPSILON
        });
        let step = self.steps.entry(priority.0.div_euclid(1000)).or_default();
        *step = (step.0 + work, step.1 + work * priority.rank());
    }

    /// The lowest usual priority, at which a cut should begin. Draws are even, so the highest rank
    /// is twice the mean. A few batches far under the rest are left out, since stopping them is no help.
    pub fn lowest(&self) -> Priority {
        let mut few = crate::knob("few", NEGLIGIBLE) * self.steps.values().map(|(work, _)| work).sum::<f64>();
        let usual = self.steps.values().skip_while(|(work, _)| {
            few -= work;
            few > 0.0
        });
        let (work, ranks) = usual.fold((0.0, 0.0), |sum, step| (sum.0 + step.0, sum.1 + step.1));
        Priority::of_rank(2.0 * ranks / work)
    }
}

pub(super) fn decay(elapsed: Duration, memory: Duration) -> f64 {
    (-elapsed.div_duration_f64(memory)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_researchers_take_no_memory() {
        let (mut weights, start) = (ResearcherRates::default(), Instant::now());
        for number in 0..1000 {
            weights.draw(&number.to_string(), start + number * MEMORY);
        }
        assert!(weights.researchers.len() < 30);
    }
}
