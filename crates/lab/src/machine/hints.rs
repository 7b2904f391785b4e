//! The retirements that a node has heard of from others, until the directory is next heard. Nothing
//! of them enters the ledger or is told to a peer.
//!
//! A *notice* is signed by the directory, so the node vouches for no pin without its retirements.
//! It does not say which of them were replaced, so the node first hears enough peers to have those records.
//! A *hint* is only a gateway's word, and any aggregator can make one up. It only lets the node answer
//! the batches that are pinned to it, and only a hint of the node's own era counts.

use std::sync::Arc;

use directory::RetirementNotice;

use super::inventory::Inventory;
use super::ledger::Ledger;
use super::peers::Peers;
use super::rounds::Ticket;

#[derive(Default)]
pub struct NoticedRetirements {
    /// The latest of each era.
    notices: Vec<RetirementNotice>,
    /// The ledger's retirements, and then those that only the notices have.
    all: Arc<[u32]>,
    /// The ledger's list that `all` begins with.
    base: Arc<[u32]>,
    /// The round that began after the latest of the others came.
    asked: Ticket,
    /// A notice leaves out retirements that the node lacks, or is about files that it does not know.
    /// Or it may retire a replaced deposit, whose replacement the node does not know to be published.
    is_incomplete: bool,
}

impl NoticedRetirements {
    /// Says whether it tells of anything that the ledger lacks.
    pub fn add(&mut self, notice: RetirementNotice, ledger: &Ledger) -> bool {
        let is_known = fits(&notice, ledger, 0)
            && notice.retired.iter().all(|&number| ledger.is_retired(number));
        self.notices.retain(|older| older.era != notice.era);
        self.notices.extend((!is_known).then_some(notice));
        !is_known
    }

    pub fn forget(&mut self) {
        self.notices.clear();
    }

    /// To be called whenever the ledger, the notices or the peers' word may have changed.
    pub fn update(&mut self, inventory: &Inventory, peers: &mut Peers) {
        let ledger = inventory.ledger();
        let (own, mut later) = (ledger.retired(), Vec::new());
        self.is_incomplete = false;
        for notice in &self.notices {
            if !fits(notice, ledger, later.len()) {
                self.is_incomplete = true;
                continue;
            }
            for &number in &notice.retired {
                if !ledger.is_retired(number) && !later.contains(&number) {
                    later.push(number);
                }
            }
        }
        if !self.all[self.base.len()..].ends_with(&later) {
            self.asked = peers.want_word();
        }
        let leaves_a_gap =
            || inventory.chains().with_retired(&later).leaves_a_gap(&later, ledger.published());
        self.is_incomplete |= !later.is_empty() && (peers.lacks_word(self.asked) || leaves_a_gap());
        // The list may be long, so it is copied only when it changes.
        if !Arc::ptr_eq(own, &self.base) || self.all[own.len()..] != later {
            self.all =
                if later.is_empty() { own.clone() } else { [own, &later[..]].concat().into() };
            self.base = own.clone();
        }
    }

    /// In order of retirement.
    pub fn all(&self) -> &Arc<[u32]> {
        &self.all
    }

    /// If so, the node cannot tell which pins are current.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }
}

/// Whether its numbers mean the same files here, and it follows on from the ledger's retirements and
/// so many `later` ones.
fn fits(notice: &RetirementNotice, ledger: &Ledger, later: usize) -> bool {
    let digests = notice.retired.iter().map_while(|&number| Some(ledger.record(number)?.digest));
    notice.skipped as usize <= ledger.retired().len() + later
        && RetirementNotice::hash_of(digests) == notice.files
}

/// In order of retirement.
#[derive(Default)]
pub struct HintedRetirements(pub Arc<[u32]>);

impl HintedRetirements {
    /// The `certain` retirements, and those that are said to have followed.
    pub fn after<'a>(&'a self, certain: &'a Arc<[u32]>) -> &'a Arc<[u32]> {
        if self.0.len() > certain.len() && self.0.starts_with(certain) { &self.0 } else { certain }
    }
}
