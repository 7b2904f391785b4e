//! What a run has learnt about the labs that its batches lack, and so which to wait for.

use std::collections::BTreeMap;
use std::time::Duration;

use api::Coverage;

use super::RunPlan;
use super::pace::Strain;

/// A list of members that is in doubt is waited for as a lab is, under this name.
const DIRECTORY: &str = "the directory";
const DEADLINE: &str = "deadline";
/// An overloaded lab serves a share of what it is asked. One that serves nothing for so long is ill.
const PATIENCE_WITH_OVERLOAD: Duration = Duration::from_secs(15);
/// So many deadlines let the pace fall from its start to one small batch.
const DEADLINES_OF_PATIENCE: u32 = 8;
/// Enough for a lab to take in a deposit, or for a link to be made again.
const PATIENCE_WITH_HICCUP: Duration = Duration::from_secs(2);
/// Among more labs than this, one is often busy for reasons of its own.
const LABS_PER_BUSY_LAB: usize = 20;

pub(super) struct MissingLabs {
    /// Each lab that some answer lacked.
    labs: BTreeMap<String, Record>,
    has_answers: bool,
    /// It ends once the run cannot be complete any more.
    waits_for_all: bool,
    time_limit: Duration,
    deadline: Duration,
}

struct Record {
    /// By the latest answer that asked it.
    is_missing: bool,
    has_served: bool,
    /// When it last served a batch, or was first missed.
    last_progress: Duration,
    /// No batch waits for it until it serves one again.
    is_given_up: bool,
}

impl MissingLabs {
    pub fn new(plan: &RunPlan) -> MissingLabs {
        MissingLabs {
            labs: BTreeMap::new(),
            has_answers: false,
            waits_for_all: plan.requires_complete,
            time_limit: plan.time_limit,
            deadline: plan.options.deadline(),
        }
    }

    /// Takes in a gateway's answer, and says whether it lacks many labs that were only too busy.
    pub fn note(&mut self, coverage: &Coverage, now: Duration) -> Option<Strain> {
        let served = || Record {
            is_missing: false,
            has_served: true,
            last_progress: now,
            is_given_up: false,
        };
        for (lab, record) in &mut self.labs {
            if coverage.covered.contains_key(lab) || lab == DIRECTORY && !coverage.stale_members {
                *record = served();
            }
        }
        for (lab, _) in lacks(coverage) {
            let new = Record { has_served: self.has_answers, ..served() };
            self.labs.entry(lab.to_owned()).or_insert(new).is_missing = true;
        }
        self.has_answers = true;
        self.waits_for_all &= !coverage.is_final();
        let strains = || self.awaited(coverage).filter_map(|(_, reason)| strain_of(reason));
        strains().max().filter(|_| strains().count() * LABS_PER_BUSY_LAB >= coverage.covered.len())
    }

    /// The labs for which a batch with this coverage waits, each with its reason.
    pub fn awaited<'a>(&self, coverage: &'a Coverage) -> impl Iterator<Item = (&'a str, &'a str)> {
        lacks(coverage).filter(|(lab, reason)| self.patience(lab, reason).is_some())
    }

    /// Whether the batch waits for a busy lab. Each try is then a new chance.
    pub fn awaits_busy_lab(&self, coverage: &Coverage) -> bool {
        self.awaited(coverage).any(|(_, reason)| strain_of(reason).is_some())
    }

    /// Whether a lab that the batch waits for has served another since.
    pub fn is_any_back(&self, coverage: &Coverage) -> bool {
        self.awaited(coverage).any(|(lab, _)| !self.labs[lab].is_missing)
    }

    /// For a batch that has waited `since` then, and has just asked in vain. Returns the worst strain
    /// that the labs which are given up had been taken for.
    pub fn give_up_overdue(
        &mut self,
        coverage: &Coverage,
        since: Duration,
        now: Duration,
    ) -> Option<Strain> {
        let mut mistaken = None;
        for (lab, reason) in lacks(coverage) {
            let Some(patience) = self.patience(lab, reason) else { continue };
            let Some(record) = self.labs.get_mut(lab) else { continue };
            // While a busy lab serves other batches, this one's turn will come.
            let start = strain_of(reason).map_or(since, |_| record.last_progress.max(since));
            if now >= start + patience {
                (record.is_given_up, self.waits_for_all) = (true, false);
                mistaken = mistaken.max(strain_of(reason));
            }
        }
        mistaken
    }

    fn patience(&self, lab: &str, reason: &str) -> Option<Duration> {
        let record = self.labs.get(lab).filter(|record| !record.is_given_up)?;
        let usual = match reason {
            Coverage::DECLINED | Coverage::OUTDATED | Coverage::SUSPENDED => return None,
            _ if self.waits_for_all => return Some(self.time_limit),
            Coverage::OVERLOADED => PATIENCE_WITH_OVERLOAD,
            DEADLINE => self.deadline * DEADLINES_OF_PATIENCE,
            "behind" | "unproven" => PATIENCE_WITH_HICCUP,
            _ if record.has_served => PATIENCE_WITH_HICCUP,
            _ => return None,
        };
        Some(usual.min(self.time_limit)).filter(|patience| !patience.is_zero())
    }
}

fn lacks(coverage: &Coverage) -> impl Iterator<Item = (&str, &str)> {
    let labs = coverage.wanted_but_missing().map(|(lab, reason)| (lab.as_str(), reason.as_str()));
    labs.chain(coverage.stale_members.then_some((DIRECTORY, "unreachable")))
}

fn strain_of(reason: &str) -> Option<Strain> {
    match reason {
        Coverage::OVERLOADED => Some(Strain::Full),
        DEADLINE => Some(Strain::OutOfTime),
        _ => None,
    }
}
