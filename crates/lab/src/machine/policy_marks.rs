//! How a node knows that its policy is old.
//!
//! Each saved change leaves a [mark](super::marks), which the [directory](super::bar_mirror) keeps
//! too, and which a node reads before it searches. A mark tells nothing of what was decided. A node
//! that lacks a marked change answers nobody, until a peer brings it or a curator gives it up.

use std::collections::BTreeMap;

use search::PolicyVersion;

use super::ledger::Ledger;
use super::marks::{Mark, PolicyChange, start_of};
use super::policy::PolicyKeeper;

#[derive(Default)]
pub struct PolicyMarks {
    marked: PolicyVersion,
    /// The ledger's count of marks and the version in force, from which `lacking` follows.
    seen: (usize, PolicyVersion),
    lacking: Vec<PolicyChange>,
}

impl PolicyMarks {
    pub fn lacks_changes(&self) -> bool {
        !self.lacking.is_empty()
    }

    pub fn step(&mut self, policy: &PolicyKeeper, ledger: &mut Ledger) {
        let (saved, in_force) = (policy.saved().version(), policy.in_force().version());
        if self.marked != *saved {
            self.marked = saved.clone();
            changes_in(saved).for_each(|it| ledger.mark(Mark::PolicyChanged(it)));
        }
        if self.seen.0 == ledger.marks().count() && self.seen.1 == *in_force {
            return;
        }
        self.seen = (ledger.marks().count(), in_force.clone());
        let latest = BTreeMap::from_iter(changes_in(in_force).map(|it| (it.author, it)));
        let is_lacking = |it: &PolicyChange| {
            latest.get(&it.author) < Some(it) && !ledger.marks().has(Mark::PolicyGivenUp(*it))
        };
        self.lacking = ledger.marks().policy_changes().filter(is_lacking).collect();
    }

    /// If a peer brings those changes after all, they count.
    pub fn give_up(&self, ledger: &mut Ledger) {
        self.lacking.iter().for_each(|it| ledger.mark(Mark::PolicyGivenUp(*it)));
    }
}

/// The latest of each author.
fn changes_in(version: &PolicyVersion) -> impl Iterator<Item = PolicyChange> {
    let hash = |author: &str| start_of(blake3::hash(author.as_bytes()).as_bytes());
    version.0.iter().map(move |(author, &number)| PolicyChange { author: hash(author), number })
}
