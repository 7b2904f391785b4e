//! Which labs have lately had the first hit of a query, for `spectramesh status`.
//!
//! A lab that invents high scores passes every check of a single hit, but not this count.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use search::Answer;
use spectra::LabId;

/// The counts are those of the current period and the one before it.
const PERIOD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct TopHitCounts(Mutex<Periods>);

#[derive(Default)]
struct Periods {
    current_since: Option<Instant>,
    current: HashMap<LabId, u64>,
    previous: HashMap<LabId, u64>,
}

impl TopHitCounts {
    /// An answer that lacks half the members is left out: the others won too easily.
    pub fn note(&self, answer: &Answer) {
        if 2 * answer.missing.len() >= answer.roster.len() {
            return;
        }
        let mut latest_probe = None;
        let firsts =
            answer.hits.iter().filter(|(probe, _)| latest_probe.replace(*probe) != Some(*probe));
        let labs: Vec<LabId> =
            firsts.map(|(_, hit)| answer.roster[usize::from(hit.lab)].id).collect();
        let mut periods = self.0.lock();
        labs.into_iter().for_each(|lab| *periods.current.entry(lab).or_default() += 1);
    }

    /// Also ends a period that is over, so it must be called every few seconds.
    pub fn recent(&self, now: Instant) -> Vec<(LabId, u64)> {
        let periods = &mut *self.0.lock();
        if now >= *periods.current_since.get_or_insert(now) + PERIOD {
            periods.previous = std::mem::take(&mut periods.current);
            periods.current_since = Some(now);
        }
        let mut counts = periods.previous.clone();
        periods.current.iter().for_each(|(lab, count)| *counts.entry(*lab).or_default() += count);
        counts.into_iter().collect()
    }
}
