//! How a node knows that its policy is old.
//!
//! Each saved change leaves a [mark](super::line_marks), which the [directory](super::bar_mirror) keeps
//! too, and which a node reads before it searches. A mark tells nothing of what was decided. A node
//! that lacks a marked change answers nobody, until a peer brings it or a curator gives it up.

use std::collections::BTreeMap;

use search::PolicyVersion;

use super::ledger::Ledger;
use super::line_marks::{Note, Topic};
use super::policy::PolicyKeeper;

/// A note has so much of its author's hash, and then the number of the change.
const AUTHOR_BYTES: usize = size_of::<Note>() - size_of::<u64>();

#[derive(Default)]
pub struct PolicyMarks {
    marked: PolicyVersion,
    /// The ledger's count of marks and the version in force, from which `lacking` follows.
    seen: (usize, PolicyVersion),
    lacking: Vec<Note>,
}

impl PolicyMarks {
    pub fn lacks_changes(&self) -> bool {
        !self.lacking.is_empty()
    }

    pub fn step(&mut self, policy: &PolicyKeeper, ledger: &mut Ledger) {
        let (saved, in_force) = (policy.saved().version(), policy.in_force().version());
        if self.marked != *saved {
            self.marked = saved.clone();
            notes_of(saved).for_each(|note| ledger.note(Topic::PolicyChanged, note));
        }
        if self.seen.0 == ledger.withdrawn().len() && self.seen.1 == *in_force {
            return;
        }
        self.seen = (ledger.withdrawn().len(), in_force.clone());
        let author = |note: &Note| note.first_chunk::<AUTHOR_BYTES>().copied();
        let latest = BTreeMap::from_iter(notes_of(in_force).map(|note| (author(&note), note)));
        let is_lacking = |note: &Note| {
            latest.get(&author(note)) < Some(note) && !ledger.has_note(Topic::PolicyGivenUp, *note)
        };
        self.lacking = ledger.notes_on(Topic::PolicyChanged).filter(is_lacking).collect();
    }

    /// If a peer brings those changes after all, they count.
    pub fn give_up(&self, ledger: &mut Ledger) {
        self.lacking.iter().for_each(|note| ledger.note(Topic::PolicyGivenUp, *note));
    }
}

/// Ledgers have these bytes, so they must never change.
fn notes_of(version: &PolicyVersion) -> impl Iterator<Item = Note> {
    version.0.iter().map(|(author, number)| {
        let mut note = Note::default();
        blake3::Hasher::new().update(author.as_bytes()).finalize_xof().fill(&mut note);
        note[AUTHOR_BYTES..].copy_from_slice(&number.to_be_bytes());
        note
    })
}
