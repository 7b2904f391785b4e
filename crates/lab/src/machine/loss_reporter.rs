//! Tells the directory of a [loss](directory::Loss) that only this node can know of, before the lab
//! is confirmed. A curator then makes it good or goes on without it.
//!
//! - The lab lacks something of the [tip](super::tip) with which the node started.
//! - The node started without a whole ledger, beside a directory that may be a backup. It cannot tell
//!   whether its files without a number have had receipts, so they count as lost deposits.

use std::time::Instant;

use directory::{ContextVersion, DirectoryError, Sighting};
use library::Digest;

use super::inventory::Inventory;
use super::ledger::Ledger;
use super::protocol::{Action, Tip};
use super::sync_message::SyncMessage;
use super::turn::{RETRY, Turn};

/// How far the node has come with the directory.
#[derive(Clone, Copy)]
pub struct Progress {
    /// The era in which the ledger has every record that the directory or a peer has.
    pub era: directory::Era,
    pub is_confirmed: bool,
    /// Some read since the start has found that the directory may be a backup.
    pub has_found_unconfirmed: bool,
    pub has_read_contexts: bool,
}

pub struct LossReporter {
    /// The files with which a node without a ledger started, until it has looked for their records.
    found: Option<Vec<Digest>>,
    /// What has yet to be found in the ledger, or reported.
    seen: Vec<Sighting>,
    corrections: Vec<(Digest, ContextVersion)>,
    /// The latest that was [suspected](Self::suspect).
    suspected: Option<Sighting>,
    is_calling: bool,
    retry_at: Option<Instant>,
}

fn lacks(ledger: &Ledger, seen: Sighting) -> bool {
    match seen {
        Sighting::Deposits(history) => ledger.history_at(history.deposits) != Some(history),
        Sighting::Removal(number) => {
            !ledger.is_retired(number)
                && ledger.record(number).is_none_or(|it| !ledger.is_withdrawn(&it.digest))
        }
    }
}

impl LossReporter {
    /// A lone node's tip may be as old as the backup of its keys, and no peer has a later one.
    pub fn new(ledger: &Ledger, files: &[Digest], tip: Option<&Tip>, peers: usize) -> LossReporter {
        let lacks_ledger = !ledger.has_joined() && (peers == 0 || tip.is_none());
        LossReporter {
            found: lacks_ledger.then(|| files.to_vec()),
            seen: tip.into_iter().flat_map(Tip::sightings).collect(),
            corrections: tip.map(|it| it.corrections.clone()).unwrap_or_default(),
            suspected: None,
            is_calling: false,
            retry_at: None,
        }
    }

    pub fn has_reported(&self) -> bool {
        self.found.is_none() && self.seen.is_empty()
    }

    /// Has it reported too. Says no, once, if that has been done.
    pub fn suspect(&mut self, lost: Sighting) -> bool {
        if self.seen.contains(&lost) || self.is_calling {
            return true;
        }
        self.suspected = Some(lost).filter(|_| self.suspected != Some(lost));
        self.seen.extend(self.suspected);
        self.suspected.is_some()
    }

    /// Whether the ledger expects each context that the tip names.
    pub fn has_checked_contexts(&self) -> bool {
        self.corrections.is_empty()
    }

    /// How many of the files that were found have no record. A later one had no receipt before the start.
    fn unexplained(&self, inventory: &Inventory) -> u32 {
        let set_aside = inventory.unnumbered.set_aside();
        self.found.iter().flatten().filter(|it| set_aside.contains(*it)).count() as u32
    }

    /// Whether the node would report something now. No peer may then confirm the lab.
    pub fn suspects_a_loss(&self, inventory: &Inventory) -> bool {
        let (ledger, contexts) = (inventory.ledger(), inventory.ledger().contexts());
        self.unexplained(inventory) > 0
            || self.seen.iter().any(|it| lacks(ledger, *it))
            || self.corrections.iter().any(|(digest, version)| {
                !ledger.is_withdrawn(digest) && contexts.known(digest) < Some(*version)
            })
    }

    /// Whether it would if it gave way to this peer, which has another history.
    pub fn would_lose_to(&self, peer: &SyncMessage) -> bool {
        self.seen.iter().any(|it| matches!(*it, Sighting::Deposits(own) if !peer.shows(own)))
    }

    pub fn step(&mut self, progress: Progress, inventory: &mut Inventory, turn: &mut Turn) {
        if progress.has_read_contexts && !self.corrections.is_empty() {
            super::lost_contexts::require(self.corrections.drain(..), inventory.ledger_mut());
        }
        if self.is_calling || self.retry_at.is_some_and(|time| !turn.has_reached(time)) {
            return;
        }
        let files = self.unexplained(inventory);
        if self.found.take().is_some() && progress.has_found_unconfirmed && files > 0 {
            self.seen.insert(0, Sighting::of_count(inventory.ledger().count() + files));
        }
        self.seen.retain(|it| lacks(inventory.ledger(), *it));
        if !self.seen.is_empty() {
            self.is_calling = true;
            let unconfirmed_in = (!progress.is_confirmed).then_some(progress.era);
            turn.act(Action::RecordLosses(unconfirmed_in, self.seen.clone()));
        }
    }

    pub fn on_recorded(&mut self, outcome: &Result<(), DirectoryError>, turn: &Turn) {
        self.is_calling = false;
        match outcome {
            Ok(()) => self.seen.clear(),
            Err(_) => self.retry_at = Some(turn.after(RETRY)),
        }
    }
}
