//! Removes withdrawn deposits from the log and the index.
//!
//! It is a standing rule and not a step of a withdrawal. So it also covers an old disk, a crash in
//! the middle, and a copy that was on its way from a peer.
//!
//! Nothing is erased before this node's ledger file has the withdrawal. A restore of the directory
//! could otherwise leave a deposit that is neither withdrawn nor there.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use library::Digest;

use super::inventory::Inventory;
use super::protocol::{Action, LogOrIndex};
use super::turn::Turn;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Erases from one of the two.
pub struct Eraser {
    store: LogOrIndex,
    erasing: Vec<Digest>,
    /// The numbers under which the index had those.
    indexed: Vec<u32>,
    /// Why the latest try failed, and when to try again.
    failure: Option<(String, Instant)>,
    awaits_ledger: bool,
}

impl Eraser {
    pub fn of(store: LogOrIndex) -> Eraser {
        Eraser {
            store,
            erasing: Vec::new(),
            indexed: Vec::new(),
            failure: None,
            awaits_ledger: false,
        }
    }

    /// After a step: whether it is at work, and not merely trying again.
    pub fn is_busy(&self) -> bool {
        !self.erasing.is_empty() && self.failure.is_none()
    }

    /// After a step: whether something is due whose withdrawal is not saved yet.
    pub fn awaits_ledger(&self) -> bool {
        self.awaits_ledger
    }

    pub fn failure(&self) -> Option<&String> {
        self.failure.as_ref().map(|(reason, _)| reason)
    }

    /// No search counts the `expired` deposits any more.
    pub fn step(&mut self, expired: &BTreeSet<u32>, inventory: &mut Inventory, turn: &mut Turn) {
        self.awaits_ledger = false;
        if !self.erasing.is_empty()
            || inventory.unerased(self.store).is_empty()
            || self.failure.as_ref().is_some_and(|(_, retry_at)| !turn.has_reached(*retry_at))
        {
            return;
        }
        let ledger = inventory.ledger();
        let is_due = |digest: &&Digest| {
            ledger.has_left() || ledger.number_of(digest).is_none_or(|one| expired.contains(&one))
        };
        let due = inventory.unerased(self.store).iter().filter(is_due);
        let (unsaved, saved): (Vec<_>, _) = due.partition(|it| ledger.is_unsaved(it));
        (self.erasing, self.awaits_ledger) = (saved, !unsaved.is_empty());
        if self.erasing.is_empty() {
            return;
        }
        let is_withdrawn = self.erasing.iter().all(|digest| ledger.is_withdrawn(digest));
        assert!(is_withdrawn, "only what the lab has withdrawn is erased");
        let is_erased = |digest: &Digest| self.erasing.binary_search(digest).is_ok();
        inventory.unerased_mut(self.store).retain(|digest| !is_erased(digest));
        if self.store == LogOrIndex::Index {
            let indexed = inventory.index().deposits.iter().filter(|(_, one)| is_erased(one));
            self.indexed = indexed.map(|(number, _)| *number).collect();
        }
        turn.act(Action::Erase(self.store, self.erasing.clone()));
    }

    pub fn on_erased(
        &mut self,
        outcome: Result<(), String>,
        inventory: &mut Inventory,
        turn: &Turn,
    ) {
        let (erased, indexed) =
            (std::mem::take(&mut self.erasing), std::mem::take(&mut self.indexed));
        self.failure = outcome.err().map(|reason| (reason, turn.after(PAUSE_AFTER_FAILURE)));
        match &self.failure {
            Some((reason, _)) => {
                tracing::error!(reason, "cannot erase a withdrawn deposit");
                inventory.unerased_mut(self.store).extend(erased);
            }
            None => indexed.into_iter().for_each(|deposit| {
                tracing::info!(deposit, "erased a withdrawn deposit");
            }),
        }
    }
}
