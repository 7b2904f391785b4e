//! How a node without the directory learns that its lab has a [loss](directory::Loss).
//!
//! A node that reads of one leaves a [mark](super::marks), which its peers get, and a second when
//! it has ended. The directory still has the last word: one that began again may never have heard of
//! the loss, and could then not end it.

use std::collections::BTreeSet;

use directory::{Loss, Losses};

use super::ledger::Ledger;
use super::marks::{DigestStart, Mark, start_of};

#[derive(Default)]
pub struct LossMarks {
    /// The open marks at the latest read, which the next read therefore follows.
    known: BTreeSet<DigestStart>,
    /// Those for which the node goes by its own read.
    read_since: BTreeSet<DigestStart>,
}

impl LossMarks {
    /// Whether a loss is marked that the node's own reads of the directory may have missed.
    pub fn has_unread(&self, ledger: &Ledger) -> bool {
        ledger.marks().open_losses().any(|hash| !self.read_since.contains(&hash))
    }

    pub fn on_read(&mut self, losses: &Losses, ledger: &mut Ledger) {
        losses.open().for_each(|loss| ledger.mark(Mark::LossFound(hash_of(loss))));
        for hash in losses.closed().map(hash_of) {
            if ledger.marks().has(Mark::LossFound(hash)) {
                ledger.mark(Mark::LossEnded(hash));
            }
        }
        self.read_since =
            std::mem::replace(&mut self.known, ledger.marks().open_losses().collect());
    }
}

fn hash_of(loss: Loss) -> DigestStart {
    start_of(blake3::hash(loss.text().as_bytes()).as_bytes())
}
