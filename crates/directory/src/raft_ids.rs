//! How Raft names a node and an entry of its log.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Spelled out, since the compiler fails on `..` for a struct with a field of the alias.
pub type LogId = openraft::LogId<openraft::impls::leader_id_adv::LeaderId<u64, Incarnation>>;

/// One life of one slot: what Raft knows as a node.
///
/// Raft is safe only if a node never forgets. An incarnation cannot, for it ends with its process,
/// unless another replica can vouch that its disk is as it left it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(u64);

impl Incarnation {
    pub fn fresh(slot: usize) -> Incarnation {
        Incarnation(rand::random::<u64>() << 8 | slot as u64)
    }

    /// The name under which a recovery writes its one entry. No replica answers to it.
    pub fn of_recovery() -> Incarnation {
        Incarnation::fresh(usize::from(u8::MAX))
    }

    pub fn slot(self) -> usize {
        usize::from(self.0 as u8)
    }
}

impl From<u64> for Incarnation {
    fn from(bits: u64) -> Incarnation {
        Incarnation(bits)
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}/{:x}", self.slot(), self.0 >> 8)
    }
}
