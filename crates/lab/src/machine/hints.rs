//! The retirements that a gateway says the directory has, for a node that has not heard it yet.
//!
//! Only a hint of the node's own era counts. Any aggregator can make one up, so nothing of it enters
//! the ledger or is told to a peer. It only lets the node answer the batches that are pinned to it,
//! until the directory is next heard.

use std::sync::Arc;

use super::ledger::Ledger;

/// In order of retirement.
#[derive(Default)]
pub struct HintedRetirements(pub Arc<[u32]>);

impl HintedRetirements {
    /// The ledger's retirements, and those that are said to have followed.
    pub fn after<'a>(&'a self, ledger: &'a Ledger) -> &'a Arc<[u32]> {
        let own = ledger.retired();
        if self.0.len() > own.len() && self.0.starts_with(own) { &self.0 } else { own }
    }
}
