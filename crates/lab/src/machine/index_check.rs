//! Makes sure that the index was built from the recorded reading of a file.
//!
//! An index of 0.3.0 knows a deposit only by its number and digest. A later one also knows its
//! reading, and a start drops it if the ledger has another. What it took in under a record that the
//! ledger still has is that record's reading. Anything else is *unproven*: it was prefilled, or its
//! record was dropped or lost. When such a file gets a record, the log shows which reading was indexed.
//! Until then the deposit is not searched, and the record is not saved, or a restart would trust it.

use std::time::Instant;

use super::indexer::Indexer;
use super::inventory::Inventory;
use super::protocol::{Action, UnprovenDeposit};
use super::turn::{RETRY, Turn};

#[derive(Default)]
pub struct IndexCheck {
    checking: Vec<UnprovenDeposit>,
    retry_at: Option<Instant>,
}

impl IndexCheck {
    pub fn step(&mut self, inventory: &Inventory, indexer: &Indexer, turn: &mut Turn) {
        if !self.checking.is_empty() || self.retry_at.is_some_and(|time| !turn.has_reached(time)) {
            return;
        }
        // An install may have begun under the record that was dropped.
        self.checking.extend(inventory.unproven().filter(|it| !indexer.is_installing(it.number)));
        if !self.checking.is_empty() {
            turn.act(Action::CheckIndex(self.checking.clone()));
        }
    }

    pub fn on_checked(
        &mut self,
        outcome: Result<(), String>,
        inventory: &mut Inventory,
        turn: &mut Turn,
    ) {
        let checked = std::mem::take(&mut self.checking);
        self.retry_at = outcome.is_err().then(|| turn.after(RETRY));
        match outcome {
            Ok(()) => checked.into_iter().for_each(|deposit| inventory.note_proven(deposit, turn)),
            Err(reason) => tracing::warn!(reason, "cannot drop an index that may be wrong"),
        }
    }
}
