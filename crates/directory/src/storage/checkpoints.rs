//! The fingerprints of a replica's state at a few recent entries.

use serde::{Deserialize, Serialize};

use crate::raft::LogId;
use crate::state::Fingerprint;

/// Every replica takes one at each entry whose index is a multiple of this, and at each that holds no
/// command. Those include the entry that admits a replica.
pub const CHECKPOINT_EVERY: u64 = if cfg!(test) { 16 } else { 1024 };
const KEPT: usize = 8;

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoints(Vec<(LogId, Fingerprint)>);

impl Checkpoints {
    pub fn add(&mut self, entry: LogId, fingerprint: Fingerprint) {
        if self.last().is_none_or(|last| last.index < entry.index) {
            self.0.push((entry, fingerprint));
            self.0.drain(..self.0.len().saturating_sub(KEPT));
        }
    }

    pub fn last(&self) -> Option<LogId> {
        self.0.last().map(|(entry, _)| *entry)
    }

    /// This replica's fingerprint and the other's, at the latest entry at which both have one.
    pub fn beside(&self, other: &Checkpoints) -> Option<(Fingerprint, Fingerprint)> {
        self.0.iter().rev().find_map(|(entry, own)| {
            other.0.iter().find(|(at, _)| at == entry).map(|(_, theirs)| (*own, *theirs))
        })
    }
}
