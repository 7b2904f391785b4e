//! How a node knows that its policy is old.
//!
//! Each saved change leaves a [mark](super::marks), which the [directory](super::bar_mirror) keeps
//! too. A node reads them before it searches, and again whenever a check-in shows that the directory
//! has more than it knows. A mark tells nothing of what was decided. A node that lacks a marked change
//! answers nobody, until a peer brings it or a curator gives it up.

use std::collections::BTreeMap;

use directory::{DirectoryError, Era};
use library::Digest;
use search::PolicyVersion;

use super::bar_mirror::BarMirror;
use super::ledger::Ledger;
use super::marks::{Mark, PolicyChange, start_of};
use super::peers::Peers;
use super::policy::PolicyKeeper;
use super::protocol::Action;
use super::turn::Turn;

#[derive(Default)]
pub struct PolicyMarks {
    marked: PolicyVersion,
    /// The ledger's count of marks and the version in force, from which `lacking` follows.
    seen: (usize, PolicyVersion),
    lacking: Vec<PolicyChange>,
    /// The directory's era and count of bars before the latest read, unless that has failed.
    read_for: Option<(Era, u32)>,
    is_reading: bool,
}

impl PolicyMarks {
    pub fn lacks_changes(&self) -> bool {
        !self.lacking.is_empty()
    }

    /// A replica of 0.4 gives no `count`, so it is asked each time while a peer is missing.
    pub fn on_check_in(
        &mut self,
        era: Era,
        count: Option<u32>,
        bars: &BarMirror,
        peers: &Peers,
        turn: &mut Turn,
    ) {
        let may_have_news = count.map_or(peers.is_any_down(), |count| {
            !bars.has_all(era, count) && self.read_for != Some((era, count))
        });
        if may_have_news && !self.is_reading {
            (self.read_for, self.is_reading) = (count.map(|count| (era, count)), true);
            turn.act(Action::ReadBars);
        }
    }

    /// Other bars are left to the peers, who bring them with the records that they belong to.
    pub fn on_read(&mut self, bars: Result<Vec<Digest>, DirectoryError>, ledger: &mut Ledger) {
        self.is_reading = false;
        self.read_for.take_if(|_| bars.is_err());
        let marks = bars.iter().flatten().filter_map(Mark::unpack);
        marks
            .filter(|it| matches!(it, Mark::PolicyChanged(_) | Mark::PolicyGivenUp(_)))
            .for_each(|it| ledger.mark(it));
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
