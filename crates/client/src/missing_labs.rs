//! What a run has learnt about the labs that its batches lack, and so when to ask again.

use std::collections::BTreeMap;
use std::time::Duration;

use api::Coverage;
use tokio::time::Instant;

/// While labs stay missing, one batch asks this often on behalf of all that wait.
const SCOUTING: Duration = Duration::from_secs(1);

pub(crate) struct MissingLabs {
    /// Each lab that some answer lacked.
    labs: BTreeMap<String, Record>,
    /// When a batch was last answered or sent to scout.
    heard_at: Instant,
}

#[derive(Default)]
struct Record {
    is_missing: bool,
    last_covered: Option<Instant>,
}

impl MissingLabs {
    pub fn new() -> MissingLabs {
        MissingLabs { labs: BTreeMap::new(), heard_at: Instant::now() }
    }

    pub fn note(&mut self, coverage: &Coverage) {
        self.heard_at = Instant::now();
        for (_, record) in
            self.labs.iter_mut().filter(|(lab, _)| coverage.covered.contains_key(*lab))
        {
            *record = Record { is_missing: false, last_covered: Some(self.heard_at) };
        }
        for (lab, _) in coverage.wanted_but_missing() {
            self.labs.entry(lab.clone()).or_default().is_missing = true;
        }
    }

    /// Whether a lab that `coverage` lacks seems to be back, or it is time for someone to find out.
    pub fn is_worth_asking_again(&mut self, coverage: &Coverage) -> bool {
        let is_time_to_scout = self.heard_at.elapsed() >= SCOUTING;
        if is_time_to_scout {
            self.heard_at = Instant::now();
        }
        let is_back = |(lab, _)| self.labs.get(lab).is_none_or(|record| !record.is_missing);
        is_time_to_scout || coverage.wanted_but_missing().any(is_back)
    }

    /// If all that `coverage` lacks are overloaded labs, the latest moment since which each of them
    /// has served some batch of the run. While they do, this batch's turn will come.
    pub fn last_progress(&self, coverage: &Coverage) -> Option<Instant> {
        let progress = coverage.wanted_but_missing().map(|(lab, reason)| {
            self.labs.get(lab).filter(|_| reason == Coverage::OVERLOADED)?.last_covered
        });
        progress.min()?
    }
}
