//! The order in which batches are given up, after DAGOR (Zhou et al., SoCC 2018).
//!
//! A batch's *rank* is a draw between 0 and 1, times a weight that grows with what its researcher
//! has sent lately. Its priority is minus the logarithm of that. So under any cut all light
//! researchers keep the same share of their batches, and all heavy ones the same amount.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// A cut this low stops only heavy researchers.
pub(super) const HEAVY_ONLY: f64 = -0.5;
/// A batch for only some labs is of no use without them, and costs the others nothing. Its rank is
/// scaled by their share of the mesh, which counts as no less than this.
pub(crate) const LEAST_LAB_SHARE: f64 = 1.0 / 16.0;
/// Means are taken over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A cut gains too little by stopping less than this share of the work.
const NEGLIGIBLE: f64 = 0.3;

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

    /// That of about the last second.
    pub fn work(&self) -> f64 {
        self.steps.values().map(|(work, _)| work).sum()
    }

    /// The lowest usual priority, at which a cut should begin. Draws are even, so the highest rank
    /// is twice the mean. A few batches far under the rest are left out, since stopping them is no help.
    pub fn lowest(&self) -> Priority {
        let mut few = NEGLIGIBLE * self.work();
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
