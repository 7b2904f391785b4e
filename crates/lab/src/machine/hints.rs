//! What a gateway says that the directory has recorded, for a node that cannot ask the directory.
//!
//! Only a hint of the node's own era counts. Any aggregator can make one up, so nothing of it enters
//! the ledger, is told to a peer or earns a receipt. It only lets the node answer the batches that
//! are pinned to it, until the directory is heard again.

use std::sync::Arc;

use library::Digest;
use search::CatchUpHint;

use super::inventory::Inventory;

#[derive(Default)]
pub struct Hints {
    /// Files that have no record here, with the numbers that follow the ledger's.
    deposits: Vec<(u32, Digest)>,
    retired: Arc<[u32]>,
}

impl Hints {
    pub fn of(hint: CatchUpHint, inventory: &Inventory) -> Hints {
        let (ledger, mut latest) = (inventory.ledger(), hint.latest.to_vec());
        latest.retain(|(number, _)| *number > ledger.count());
        latest.sort_unstable();
        let mut files = Vec::from_iter(inventory.uncommitted().keys());
        let deposits =
            latest.iter().zip(ledger.count() + 1..).map_while(|((number, half), next)| {
                let place = files.iter().position(|file| file.starts_with(half))?;
                (*number == next).then(|| (next, *files.swap_remove(place)))
            });
        Hints { deposits: deposits.collect(), retired: hint.retired }
    }

    pub fn deposits(&self) -> &[(u32, Digest)] {
        &self.deposits
    }

    /// Drops what the ledger has since learnt, and everything if the ledger says otherwise.
    pub fn step(&mut self, inventory: &Inventory) {
        let ledger = inventory.ledger();
        self.deposits.retain(|(number, digest)| ledger.number_of(digest) != Some(*number));
        let follows = |((number, digest), next): (&(u32, Digest), u32)| {
            *number == next && inventory.uncommitted().contains_key(digest)
        };
        if !self.deposits.iter().zip(ledger.count() + 1..).all(follows) {
            *self = Hints::default();
        }
    }

    /// As [`Inventory::through`].
    pub fn through(&self, inventory: &Inventory) -> u32 {
        let searchable =
            self.deposits.iter().take_while(|(n, file)| inventory.can_search(*n, file));
        let has_no_gap = inventory.through() == inventory.ledger().count();
        inventory.through() + if has_no_gap { searchable.count() as u32 } else { 0 }
    }

    /// The ledger's retirements, and those that are said to have followed.
    pub fn retired<'a>(&'a self, inventory: &'a Inventory) -> &'a Arc<[u32]> {
        let own = inventory.ledger().retired();
        if self.retired.len() > own.len() && self.retired.starts_with(own) {
            &self.retired
        } else {
            own
        }
    }
}
