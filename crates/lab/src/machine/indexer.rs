//! Puts the deposits that the log holds into the index, under their numbers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Instant;

use library::Digest;

use super::inventory::Inventory;
use super::protocol::Action;
use super::turn::{RETRY, Turn};

#[derive(Default)]
pub struct Indexer {
    installing: BTreeSet<u32>,
    /// The first number of the install that catches up, of which there is one at a time.
    catching_up: Option<u32>,
    is_clearing: bool,
    /// Why the latest install failed, and when to try again.
    failure: Option<(String, Instant)>,
}

impl Indexer {
    pub fn is_installing(&self, number: u32) -> bool {
        self.installing.contains(&number)
    }

    pub fn is_installing_any(&self, numbers: RangeInclusive<u32>) -> bool {
        self.installing.range(numbers.start()..).next().is_some_and(|it| numbers.contains(it))
    }

    pub fn failure(&self) -> Option<&String> {
        self.failure.as_ref().map(|(reason, _)| reason)
    }

    /// For a new deposit, which must not wait for a rebuild of the others.
    pub fn install_now(&mut self, new: (u32, Digest), inventory: &Inventory, turn: &mut Turn) {
        let wanted = self.wanted([new].into_iter(), inventory);
        self.install(wanted, inventory, turn);
    }

    /// Installs together all that is left. One by one, a whole lab would take many times as long.
    pub fn step(&mut self, inventory: &Inventory, turn: &mut Turn) {
        if self.catching_up.is_some() {
            return;
        }
        let wanted = self.wanted(inventory.unsearchable(), inventory);
        if wanted.is_empty() {
            self.failure = None;
        } else if self.failure.as_ref().is_none_or(|(_, retry_at)| turn.has_reached(*retry_at)) {
            self.catching_up = self.install(wanted, inventory, turn);
        }
    }

    fn wanted(
        &self,
        deposits: impl Iterator<Item = (u32, Digest)>,
        inventory: &Inventory,
    ) -> Vec<(u32, Digest)> {
        let is_wanted = |(number, digest): &(u32, Digest)| {
            inventory.holds(digest)
                && !inventory.can_search(*number, digest)
                && !inventory.ledger().is_retired(*number)
                && !inventory.is_unproven(digest)
                && !self.is_installing(*number)
        };
        deposits.filter(is_wanted).collect()
    }

    /// Returns the first number, if an install has begun.
    fn install(
        &mut self,
        deposits: Vec<(u32, Digest)>,
        inventory: &Inventory,
        turn: &mut Turn,
    ) -> Option<u32> {
        let &(first, _) = deposits.first().filter(|_| !self.is_clearing)?;
        let is_taken =
            |(number, _): &&(u32, Digest)| inventory.index().digest_of(*number).is_some();
        if let Some((deposit, _)) = deposits.iter().find(is_taken) {
            tracing::warn!(deposit, "the index disagrees with the directory; rebuilding");
            self.is_clearing = true;
            turn.act(Action::ClearIndex);
            return None;
        }
        self.installing.extend(deposits.iter().map(|(number, _)| number));
        turn.act(Action::Install(deposits));
        Some(first)
    }

    pub fn on_installed(
        &mut self,
        all: &[(u32, Digest)],
        outcome: Result<(), String>,
        turn: &Turn,
    ) {
        for (number, _) in all {
            assert!(self.installing.remove(number), "only an install that began can end");
            self.catching_up.take_if(|first| first == number);
        }
        if let Err(reason) = outcome {
            tracing::warn!(reason, "cannot index a deposit");
            self.failure = Some((reason, turn.after(RETRY)));
        }
    }

    pub fn on_cleared(&mut self) {
        self.is_clearing = false;
    }
}
