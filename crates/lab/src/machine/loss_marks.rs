//! How a node without the directory learns that its lab has a [loss](directory::Loss).
//!
//! A node that reads of one leaves a [mark](super::line_marks), which its peers get, and a second when
//! it has ended. The directory still has the last word: one that began again may never have heard of
//! the loss, and could then not end it.

use std::collections::BTreeSet;

use directory::{Loss, Losses};

use super::ledger::Ledger;
use super::line_marks::{Note, Topic, note_of};

#[derive(Default)]
pub struct LossMarks {
    /// The open marks at the latest read, which the next read therefore follows.
    known: BTreeSet<Note>,
    /// Those for which the node goes by its own read.
    read_since: BTreeSet<Note>,
}

impl LossMarks {
    /// Whether a loss is marked that the node's own reads of the directory may have missed.
    pub fn has_unread(&self, ledger: &Ledger) -> bool {
        open_in(ledger).any(|note| !self.read_since.contains(&note))
    }

    pub fn on_read(&mut self, losses: &Losses, ledger: &mut Ledger) {
        losses.open().for_each(|loss| ledger.note(Topic::LossFound, note_for(loss)));
        for note in losses.closed().map(note_for) {
            if ledger.has_note(Topic::LossFound, note) {
                ledger.note(Topic::LossEnded, note);
            }
        }
        self.read_since = std::mem::replace(&mut self.known, open_in(ledger).collect());
    }
}

fn open_in(ledger: &Ledger) -> impl Iterator<Item = Note> {
    ledger.notes_on(Topic::LossFound).filter(|note| !ledger.has_note(Topic::LossEnded, *note))
}

fn note_for(loss: Loss) -> Note {
    note_of(blake3::hash(loss.text().as_bytes()).as_bytes())
}
