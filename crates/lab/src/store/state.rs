//! What a node knows of its lab's deposits, and the part of that which searches see.

use std::collections::HashMap;
use std::sync::Arc;

use index::Snapshot;
use library::Digest;
use net::DualClockInstant;
use search::Pin;
use tokio::time::Instant;

use super::indexing::Scrubs;
use crate::ledger::Ledger;
use crate::replication::lease::{PastCounts, PeerLeases};

/// What this node can search.
#[derive(Clone)]
pub struct Searchable {
    /// It may also hold deposits beyond `through`, which are not to be searched.
    pub snapshot: Arc<Snapshot>,
    /// The snapshot holds every deposit from 1 to this that is not retired. It falls when damage
    /// is found.
    pub through: u32,
    /// In order of retirement. It may end in some that only a gateway has told of.
    pub retired: Arc<[u32]>,
    /// Every search must leave out the first so many of those. The rest are still in the snapshot.
    pub retired_at_least: usize,
    /// A recorded deposit is lost, and waits for the operator to restore it.
    pub damaged: bool,
    /// The node has not had all its lab's deposits since it started, or has lost some.
    pub is_catching_up: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Sound,
    CatchingUp,
    /// A peer or the disk keeps the node from catching up.
    Stuck,
    /// A recorded deposit is lost.
    Damaged,
}

pub struct State {
    pub ledger: Ledger,
    /// Holds every deposit that the ledger calls searchable.
    pub snapshot: Arc<Snapshot>,
    /// How often the ledger was thrown away. An answer that was asked for before that is void.
    pub resets: u64,
    /// Deposits that are durable here and have no known record, and when to go and make one.
    pub uncommitted: HashMap<Digest, Instant>,
    pub peer_leases: PeerLeases,
    pub past_counts: PastCounts,
    /// As in the [`Searchable`], which may say more.
    pub retired_at_least: usize,
    /// What a gateway has said was retired, since the directory was last read.
    pub hinted_retired: Arc<[u32]>,
    /// Why the latest try to erase a withdrawn deposit failed.
    pub cannot_erase: Option<String>,
    /// The ledger has been current since the last boot or rebuild.
    pub has_caught_up: bool,
    /// Why the latest try to catch up failed, if not because a deposit is lost.
    pub catch_up_error: Option<String>,
    pub scrubs: Scrubs,
}

impl State {
    /// Where to ask for records from, and the ledger that they are for.
    pub fn position(&self) -> (u32, u64) {
        (self.ledger.listed(), self.resets)
    }

    /// Called before the counts may change, so that the node can still vouch for the old ones.
    pub fn note_counts(&mut self) {
        if self.ledger.is_reconciled()
            && let Some(as_of) = self.peer_leases.complete_as_of(DualClockInstant::now())
        {
            let (deposits, retired) = (self.ledger.highest(), self.ledger.retired().len() as u32);
            self.past_counts.note(Pin { deposits, retired, after: 0 }, as_of);
        }
    }

    /// Deposits that were retired lately can still be searched, but only if the index has them.
    pub fn retired_at_least(&self) -> usize {
        let retired = self.ledger.retired();
        if self.retired_at_least >= retired.len() {
            return retired.len();
        }
        let indexed = self.snapshot.deposits();
        let is_indexed = |number: &u32| {
            let record = self.ledger.record(*number);
            record.is_some_and(|record| indexed.binary_search(&(*number, record.digest)).is_ok())
        };
        let recent = retired[self.retired_at_least..].iter().rev();
        retired.len() - recent.take_while(|number| is_indexed(number)).count()
    }

    pub fn catch_up_problem(&self) -> Option<String> {
        self.catch_up_error
            .as_ref()
            .map(|catch_up_error| format!("the node lacks deposits, and {catch_up_error}"))
    }

    pub fn health(&self) -> Health {
        if !self.ledger.lost().is_empty() {
            Health::Damaged
        } else if self.catch_up_error.is_some() {
            Health::Stuck
        } else if self.has_caught_up {
            Health::Sound
        } else {
            Health::CatchingUp
        }
    }
}
