//! `--kill-region`: how soon the region's labs are covered again, and what it costs the others.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::report::ratio;
use super::tally::Waits;
use super::workload::{Schedule, Workload};
use crate::checker::{GOOD_WAIT, LabFaults, RECOVERY};
use crate::mesh::Plan;

/// A lab that has lost both its leaves must be covered again within this time.
const HEALING: Duration = Duration::from_secs(15);
const PHASES: [&str; 3] = ["before", "healing", "after"];

pub struct LostRegion {
    /// For each lab.
    is_inside: Vec<bool>,
    killed_at: Duration,
    /// The run's other faults.
    faults: LabFaults,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionTally {
    unreachable_until: Duration,
    phases: [PhaseTally; 3],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct PhaseTally {
    batches: u64,
    /// The batches that covered all the healthy labs outside the region in time, and all inside.
    whole: [u64; 2],
    waits: Waits,
}

#[derive(Clone, Debug, Serialize)]
pub struct RegionReport {
    /// From the kill until the last batch was sent that found no path to a lab of the region.
    pub unreachable_for_ms: u64,
    pub phases: Vec<Phase>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: &'static str,
    pub batches: u64,
    pub others_all_covered_share: f64,
    pub region_all_covered_share: f64,
    pub p50_ms: u32,
    pub p99_ms: u32,
}

impl LostRegion {
    /// Adds the time for healing to `faults`.
    pub fn new(
        plan: &Plan,
        workload: &Workload,
        schedule: &Schedule,
        faults: &mut LabFaults,
    ) -> Option<LostRegion> {
        let (region, killed_at) = (workload.kill_region?, workload.kill_time()?);
        let is_inside =
            Vec::from_iter((0..plan.labs.len()).map(|lab| plan.nodes_of(lab)[0].region == region));
        for lab in (0..plan.labs.len()).filter(|&lab| is_inside[lab]) {
            faults.insert(lab, killed_at..killed_at + HEALING - RECOVERY);
        }
        Some(LostRegion {
            is_inside,
            killed_at,
            faults: super::faults::excuses(plan, workload, schedule),
        })
    }

    /// `lacked` are the labs that the batch's answer lacked, if it got one.
    pub fn count(
        &self,
        tally: &mut RegionTally,
        (during, wait): (&Range<Duration>, Duration),
        lacked: Option<&[usize]>,
        is_unreachable: impl Fn(usize) -> bool,
    ) {
        let phase = usize::from(during.end >= self.killed_at)
            + usize::from(during.start >= self.killed_at + HEALING);
        let phase = &mut tally.phases[phase];
        phase.batches += 1;
        let Some(lacked) = lacked else { return };
        let missed = lacked.iter().copied().filter(|&lab| !self.faults.excuse(lab, during));
        let (inside, outside): (Vec<_>, Vec<_>) = missed.partition(|&lab| self.is_inside[lab]);
        phase.waits.record(wait);
        for (whole, missed) in phase.whole.iter_mut().zip([&outside, &inside]) {
            *whole += u64::from(missed.is_empty() && wait <= GOOD_WAIT);
        }
        if inside.into_iter().any(is_unreachable) {
            tally.unreachable_until =
                tally.unreachable_until.max(during.start.saturating_sub(self.killed_at));
        }
    }
}

impl RegionTally {
    pub fn absorb(&mut self, other: RegionTally) {
        self.unreachable_until = self.unreachable_until.max(other.unreachable_until);
        for (own, other) in self.phases.iter_mut().zip(other.phases) {
            own.batches += other.batches;
            own.whole = [0, 1].map(|group| own.whole[group] + other.whole[group]);
            own.waits.absorb(other.waits);
        }
    }

    pub fn report(&self) -> RegionReport {
        let phase = |(name, PhaseTally { batches, whole, waits }): (_, &PhaseTally)| Phase {
            name,
            batches: *batches,
            others_all_covered_share: ratio(whole[0] as f64, *batches as f64),
            region_all_covered_share: ratio(whole[1] as f64, *batches as f64),
            p50_ms: waits.quantile(0.5),
            p99_ms: waits.quantile(0.99),
        };
        let phases = PHASES.into_iter().zip(&self.phases).map(phase).collect();
        RegionReport { unreachable_for_ms: self.unreachable_until.as_millis() as u64, phases }
    }
}

impl fmt::Display for RegionReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "labs of the killed region were unreachable for {} ms", self.unreachable_for_ms)?;
        self.phases.iter().try_for_each(|phase| {
            let Phase { name, batches, p50_ms, p99_ms, .. } = phase;
            write!(
                f,
                "\n  {name:>7}: of {batches} batches, {:.2}% covered all other labs and {:.2}% all of \
                 the region's; wait p50 {p50_ms} ms, p99 {p99_ms} ms",
                100.0 * phase.others_all_covered_share,
                100.0 * phase.region_all_covered_share
            )
        })
    }
}
