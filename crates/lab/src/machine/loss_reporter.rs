//! Tells the directory of a [loss](directory::Loss) that only this node can know of.
//!
//! A node that starts without a whole ledger, beside a directory that may be a backup, cannot tell
//! whether its files without a number have had receipts. So it reports them as lost deposits, before
//! it confirms the lab. A curator then adopts them or goes on without them.

use std::time::Instant;

use directory::{DirectoryError, Sighting};

use super::directory_reconciler::DirectoryReconciler;
use super::inventory::Inventory;
use super::ledger::Ledger;
use super::protocol::Action;
use super::turn::{RETRY, Turn};

pub struct LossReporter {
    /// The node started without a whole ledger, and has yet to look at its files.
    lacks_ledger: bool,
    unreported: Vec<Sighting>,
    is_calling: bool,
    retry_at: Option<Instant>,
}

impl LossReporter {
    pub fn new(ledger: &Ledger) -> LossReporter {
        let lacks_ledger = !ledger.has_joined();
        LossReporter { lacks_ledger, unreported: Vec::new(), is_calling: false, retry_at: None }
    }

    pub fn is_done(&self) -> bool {
        !self.lacks_ledger && self.unreported.is_empty()
    }

    pub fn step(
        &mut self,
        reconciler: &DirectoryReconciler,
        inventory: &Inventory,
        turn: &mut Turn,
    ) {
        // From then on the ledger has every record that the directory or a peer has.
        let Some(era) = reconciler.era_of_mirrors() else { return };
        let files = inventory.unnumbered.set_aside().len() as u32;
        if std::mem::take(&mut self.lacks_ledger) && reconciler.has_found_unconfirmed() && files > 0
        {
            self.unreported.push(Sighting::of_count(inventory.ledger().count() + files));
        }
        if self.unreported.is_empty()
            || self.is_calling
            || self.retry_at.is_some_and(|time| !turn.has_reached(time))
        {
            return;
        }
        self.is_calling = true;
        let unconfirmed_in = reconciler.era().is_none().then_some(era);
        turn.act(Action::RecordLosses(unconfirmed_in, self.unreported.clone()));
    }

    pub fn on_recorded(
        &mut self,
        outcome: Result<(), DirectoryError>,
        reconciler: &mut DirectoryReconciler,
        turn: &Turn,
    ) {
        self.is_calling = false;
        match outcome {
            Ok(()) => self.unreported.clear(),
            Err(error) => {
                self.retry_at = Some(turn.after(RETRY));
                reconciler.on_mirror_failed(error, turn);
            }
        }
    }
}
