//! One member lab: its deposits, and its bins in the order in which they arrived.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use spectra::{Bins, LabId};

use super::deposits::Deposits;
use crate::era::Eras;
use crate::{DepositPage, DirectoryError, LabSummary, LabUpdate, NewDeposit, Numbering};

/// A follower that misses more changes of a lab than this gets all of the lab's bins again.
const RECENT_STEPS: usize = 8;

/// One change to a lab, or for the oldest step, all changes up to it.
///
/// Invariant: a step's bins and those of the steps before it hold every bin of its `deposits`.
/// Steps share no bin, so together they are hardly larger than one set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub revision: u64,
    /// How many were published.
    deposits: u32,
    retired: u32,
    pub bins: Bins,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lab {
    pub name: String,
    pub contact: String,
    pub suspended: bool,
    pub revoked: bool,
    /// It is `revoked` by its own wish.
    pub has_left: bool,
    /// The revision at which it said that the directory lacks nothing, if it has in this era.
    pub confirmed_at: Option<u64>,
    pub retired: Vec<u32>,
    pub withdrawn: BTreeSet<u32>,
    pub steps: VecDeque<Step>,
    pub deposits: Deposits,
    pub spectra: u64,
    /// Gateways count only the deposits up to this one. A snapshot has it in the last step.
    #[serde(skip)]
    pub published: u32,
    /// The numbers in `retired`, which is too long to search while every other lab waits.
    #[serde(skip)]
    pub retired_set: BTreeSet<u32>,
    /// A snapshot has this after the state.
    #[serde(skip)]
    pub numbering: Numbering,
}

impl Lab {
    pub fn named(name: String) -> Lab {
        Lab { name, ..Lab::default() }
    }

    pub fn rebuild_lookup(&mut self) {
        self.deposits.rebuild_lookup();
        self.retired_set = self.retired.iter().copied().collect();
        self.published = self.steps.back().map_or(0, |step| step.deposits);
    }

    pub fn count(&self) -> u32 {
        self.deposits.count()
    }

    /// Of the records at hand, which include every retired one.
    pub fn number_of(&self, digest: &[u8; 32]) -> Option<u32> {
        self.deposits.number_of(digest)
    }

    /// Likewise. Its node takes the number for its own reading of the file, so that must be the recorded one.
    pub fn number_for(&self, deposit: &NewDeposit) -> Result<Option<u32>, DirectoryError> {
        match self.number_of(&deposit.digest).and_then(|number| self.deposits.get(number)) {
            Some(record) if record.reading.provenance != deposit.reading.provenance => {
                Err(DirectoryError::OtherRules)
            }
            record => Ok(record.map(|record| record.number)),
        }
    }

    pub fn unknown_bins(&self, bins: Bins) -> Bins {
        self.steps.iter().fold(bins, |left, step| left.without(&step.bins))
    }

    /// Returns the bins that are new to the lab.
    pub fn record(&mut self, deposit: NewDeposit) -> Bins {
        let NewDeposit { digest, reading, bins, .. } = deposit;
        self.deposits.push(digest, reading);
        self.spectra += reading.spectra();
        self.unknown_bins(bins)
    }

    /// Forgets the records beyond `count`, which are open and unpublished, and their removals.
    pub fn truncate(&mut self, count: u32) {
        for record in self.deposits.truncate(count) {
            if !self.retired_set.remove(&record.number) {
                self.spectra = self.spectra.saturating_sub(record.reading.spectra());
            }
        }
        let is_kept = |number: &u32| *number <= count;
        for step in &mut self.steps {
            let retired = self.retired[..step.retired as usize].iter().copied();
            step.retired = retired.filter(is_kept).count() as u32;
        }
        self.retired.retain(is_kept);
        self.withdrawn.retain(is_kept);
        self.numbering.truncate(count);
    }

    pub fn unpublish_after(&mut self, count: u32) {
        self.published = self.published.min(count);
        self.steps.iter_mut().for_each(|step| step.deposits = step.deposits.min(count));
    }

    pub fn retire(&mut self, number: u32) {
        self.retired.push(number);
        self.retired_set.insert(number);
        let record = self.deposits.get(number).expect("the caller has looked the record up");
        self.spectra = self.spectra.saturating_sub(record.reading.spectra());
    }

    /// For a deposit that is retired. Says whether this was news.
    pub fn withdraw(&mut self, number: u32) -> bool {
        self.deposits.erase_name(number);
        self.withdrawn.insert(number)
    }

    pub fn is_withdrawn(&self, digest: &[u8; 32]) -> bool {
        self.number_of(digest).is_some_and(|number| self.withdrawn.contains(&number))
    }

    /// Seals what is full, and lets go of the `loosened` records that are not retired.
    pub fn seal(&mut self, loosened: Vec<u32>) {
        for number in loosened {
            if !self.retired_set.contains(&number) {
                self.deposits.leave_to_volume(number);
            }
        }
        self.deposits.seal(&self.retired_set);
    }

    /// Notes a change, and returns the revision of the step that was folded away for it, if any.
    ///
    /// Bins only ever move to a *later* step. Whoever has not yet passed that step will get them
    /// there, and whoever has was given them before.
    pub fn add_step(&mut self, revision: u64, bins: Bins) -> Option<u64> {
        let retired = self.retired.len() as u32;
        self.steps.push_back(Step { revision, deposits: self.published, retired, bins });
        if self.steps.len() <= RECENT_STEPS + 1 {
            return None;
        }
        let mut oldest = self.steps.pop_front()?;
        oldest.bins.union_with(&self.steps[0].bins);
        self.steps[0].bins = oldest.bins;
        Some(oldest.revision)
    }

    /// The counts are the step's and not the latest, whose bins may belong to a later page.
    pub fn update_at(&self, id: LabId, step: &Step) -> LabUpdate {
        LabUpdate {
            id,
            name: self.name.clone(),
            contact: self.contact.clone(),
            suspended: self.suspended,
            deposits: step.deposits,
            history: self.deposits.history_with(step.deposits),
            retired: self.retired[..step.retired as usize].to_vec(),
            new_bins: step.bins.clone(),
            is_confirmed: self.confirmed_at.is_some_and(|revision| revision <= step.revision),
            revoked: self.revoked,
        }
    }

    pub fn page_without_records(&self, starts: u64, eras: &Eras) -> DepositPage {
        DepositPage {
            count: self.count(),
            published: self.published,
            running_hash: self.deposits.running_hash,
            deposits: Vec::new(),
            retired: self.retired.clone(),
            withdrawn: self.withdrawn.iter().copied().collect(),
            era: eras.current,
            numbering: self.numbering.clone(),
            earlier_eras: eras.latest_ended(),
            starts,
            is_confirmed: self.confirmed_at.is_some(),
            is_renumbered: false,
        }
    }

    pub fn summary(&self, id: LabId) -> LabSummary {
        LabSummary {
            id,
            name: self.name.clone(),
            contact: self.contact.clone(),
            suspended: self.suspended,
            deposits: self.count(),
            retired: self.retired.len() as u32,
            spectra: self.spectra,
            is_confirmed: self.confirmed_at.is_some(),
            has_left: self.has_left,
            revoked: self.revoked,
        }
    }
}
