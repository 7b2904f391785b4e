//! Numbers that may have been given before, in a history that nobody remembers.
//!
//! A lab and a directory that went back together look as they do after a restart. So when an era ends,
//! each lab's later numbers are *in doubt*, until enough of the lab's own nodes, which kept running,
//! *vouch* for them. No entry's outcome depends on this. `journal/digests-for-removals.md` has the argument.

use std::collections::BTreeMap;
use std::ops::Range;

use net::Level;
use spectra::LabId;

use super::State;
use crate::{Era, Revocation};

/// For each lab, the deposits that it had published when its doubt began, and the revision of then.
pub type NumberDoubts = BTreeMap<LabId, (u32, u64)>;

impl State {
    /// Below that level nobody could vouch.
    pub fn keeps_doubts(&self) -> bool {
        self.level() >= Level::SECOND
    }

    /// Those that were not published when the latest era ended.
    pub(super) fn doubt_later_numbers(&mut self) {
        let Some(published) = self.era_ends.latest().filter(|_| self.keeps_doubts()) else {
            return;
        };
        for (id, lab) in &self.labs {
            if let Some(count) = published.get(&lab.name) {
                self.number_doubts.entry(*id).or_insert((*count, self.revision));
            }
        }
    }

    /// If the level is among them, this state is of a backup that could note no doubt when its era ended.
    pub(super) fn revoke_again(&mut self, all: Vec<Revocation>) {
        let kept_doubts = self.keeps_doubts();
        all.into_iter().for_each(|one| self.revoke(one));
        if !kept_doubts {
            self.doubt_later_numbers();
        }
    }

    /// Whether the lab has a doubt that began after a node did which has run `since` that era.
    pub fn can_vouch(&self, since: Era, lab: LabId) -> bool {
        let both = self.eras.end_of(since).zip(self.number_doubts.get(&lab));
        both.is_some_and(|(end, (_, began))| end <= *began)
    }

    pub(super) fn vouch(&mut self, since: Era, mut labs: Vec<LabId>) {
        labs.retain(|lab| self.can_vouch(since, *lab));
        labs.iter().for_each(|lab| _ = self.number_doubts.remove(lab));
    }

    /// From the first number in doubt to the first that has not been given.
    pub fn numbers_in_doubt(&self, lab: LabId) -> Option<Range<u32>> {
        Some(self.number_doubts.get(&lab)?.0 + 1..self.labs.get(&lab)?.count() + 1)
    }
}
