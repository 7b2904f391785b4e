//! How many of the healthy labs the batches covered in time, with the slow labs counted apart.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::report::{ratio, rounded};
use super::slow_labs::SlowUsage;

/// What one batch covered of a group of labs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Covered {
    pub healthy: u64,
    /// Of the healthy ones, within 1 s.
    pub covered: u64,
}

/// Sums of [`Covered`] over batches.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "[u64; 5]", into = "[u64; 5]")]
pub struct CoverageSum {
    healthy: u64,
    covered: u64,
    /// The batches with a healthy lab of the group, those that covered all, and those with any.
    batches: u64,
    all: u64,
    any: u64,
}

impl From<[u64; 5]> for CoverageSum {
    fn from([healthy, covered, batches, all, any]: [u64; 5]) -> Self {
        CoverageSum { healthy, covered, batches, all, any }
    }
}

impl From<CoverageSum> for [u64; 5] {
    fn from(CoverageSum { healthy, covered, batches, all, any }: CoverageSum) -> Self {
        [healthy, covered, batches, all, any]
    }
}

impl From<Covered> for CoverageSum {
    fn from(Covered { healthy, covered }: Covered) -> Self {
        let [batches, all, any] =
            [healthy > 0, covered > 0 && covered == healthy, covered > 0].map(u64::from);
        CoverageSum { healthy, covered, batches, all, any }
    }
}

impl AddAssign for CoverageSum {
    fn add_assign(&mut self, other: CoverageSum) {
        let (ours, theirs) = (<[u64; 5]>::from(*self), <[u64; 5]>::from(other));
        *self = std::array::from_fn(|place| ours[place] + theirs[place]).into();
    }
}

impl CoverageSum {
    fn share(&self) -> f64 {
        ratio(self.covered as f64, self.healthy as f64)
    }

    fn all_share(&self) -> f64 {
        ratio(self.all as f64, self.batches as f64)
    }
}

/// By the second for which the batches were scheduled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoverageTally {
    others: BTreeMap<u64, CoverageSum>,
    slow: BTreeMap<u64, CoverageSum>,
    /// Of the ordered pairs of healthy slow labs whose first was covered: all, and those whose
    /// second was covered too.
    slow_pairs: (u64, u64),
}

impl CoverageTally {
    pub fn count(&mut self, second: u64, others: Covered, slow: Covered) {
        *self.others.entry(second).or_default() += others.into();
        if slow.healthy > 0 {
            *self.slow.entry(second).or_default() += slow.into();
            self.slow_pairs.0 += slow.covered * (slow.healthy - 1);
            self.slow_pairs.1 += slow.covered * slow.covered.saturating_sub(1);
        }
    }

    /// For more labs of a batch that has been counted.
    pub fn add_pairs(&mut self, second: u64, Covered { healthy, covered }: Covered) {
        *self.others.entry(second).or_default() += [healthy, covered, 0, 0, 0].into();
    }

    pub fn absorb(&mut self, other: CoverageTally) {
        super::tally::add_all(&mut self.others, other.others);
        super::tally::add_all(&mut self.slow, other.slow);
        self.slow_pairs.0 += other.slow_pairs.0;
        self.slow_pairs.1 += other.slow_pairs.1;
    }

    /// The pairs of a batch and a healthy lab.
    pub fn pairs(&self) -> Covered {
        let CoverageSum { healthy, covered, .. } =
            total(self.others.values().chain(self.slow.values()));
        Covered { healthy, covered }
    }

    pub fn share(&self) -> f64 {
        total(self.others.values().chain(self.slow.values())).share()
    }

    pub fn share_by_second(&self) -> Vec<f64> {
        let of = |(second, others)| total(self.slow.get(second).into_iter().chain([others]));
        self.others.iter().map(|second| rounded(of(second).share())).collect()
    }

    /// `None` if no slow lab was ever healthy.
    pub fn apart(&self, usage: SlowUsage) -> Option<SlowLabs> {
        let group = |sums: &BTreeMap<u64, CoverageSum>| {
            let (all, by_second) = (total(sums.values()), self.others.keys());
            let by_second = by_second.map(|second| sums.get(second).copied().unwrap_or_default());
            Group {
                coverage_share: all.share(),
                all_covered_share: all.all_share(),
                any_covered_share: ratio(all.any as f64, all.batches as f64),
                coverage_by_second: by_second.clone().map(|sum| rounded(sum.share())).collect(),
                all_covered_by_second: by_second.map(|sum| rounded(sum.all_share())).collect(),
            }
        };
        (!self.slow.is_empty()).then(|| SlowLabs {
            slow: group(&self.slow),
            others: group(&self.others),
            coincidence: rounded(ratio(self.slow_pairs.1 as f64, self.slow_pairs.0 as f64)),
            usage,
        })
    }
}

fn total<'a>(sums: impl Iterator<Item = &'a CoverageSum>) -> CoverageSum {
    let mut total = CoverageSum::default();
    sums.for_each(|&sum| total += sum);
    total
}

#[derive(Clone, Debug, Serialize)]
pub struct SlowLabs {
    pub slow: Group,
    pub others: Group,
    /// If one slow lab is covered in a batch, the chance that another is too.
    pub coincidence: f64,
    #[serde(flatten)]
    pub usage: SlowUsage,
}

#[derive(Clone, Debug, Serialize)]
pub struct Group {
    pub coverage_share: f64,
    /// Of the batches, those that covered every healthy lab of the group within 1 s.
    pub all_covered_share: f64,
    pub any_covered_share: f64,
    pub coverage_by_second: Vec<f64>,
    pub all_covered_by_second: Vec<f64>,
}

impl fmt::Display for SlowLabs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, group) in [("other", &self.others), ("slow", &self.slow)] {
            let (covered, all) = (100.0 * group.coverage_share, 100.0 * group.all_covered_share);
            writeln!(
                f,
                "{name} labs: {covered:.2}% covered, and all of them in {all:.2}% of batches"
            )?;
        }
        let SlowUsage { cores_needed, cores_used, .. } = self.usage;
        write!(
            f,
            "the slow labs needed {cores_needed:.2} cores and used {cores_used:.2}; coincidence {}",
            self.coincidence
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally_of(slow_covered: [u64; 3]) -> CoverageTally {
        let mut tally = CoverageTally::default();
        for (second, covered) in (0..).zip(slow_covered) {
            let others = Covered { healthy: 7, covered: if second == 2 { 0 } else { 7 } };
            tally.count(second, others, Covered { healthy: 3, covered });
        }
        tally
    }

    #[test]
    fn equal_coverage_is_told_apart_by_whether_it_falls_in_the_same_batches() {
        let (together, apart) = (tally_of([3, 0, 0]), tally_of([1, 1, 1]));
        assert_eq!((together.share(), apart.share()), (17.0 / 30.0, 17.0 / 30.0));
        assert_eq!(together.share_by_second(), [1.0, 0.7, 0.0]);
        let [together, apart] = [together, apart].map(|t| t.apart(Default::default()).unwrap());
        assert_eq!((together.coincidence, apart.coincidence), (1.0, 0.0));
        assert_eq!(
            (together.slow.all_covered_share, apart.slow.any_covered_share),
            (1.0 / 3.0, 1.0)
        );
        assert_eq!(together.others.all_covered_share, 2.0 / 3.0);
    }
}
