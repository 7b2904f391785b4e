//! The types that openraft is instantiated with.

use openraft::alias;
use serde::{Deserialize, Serialize};

pub use crate::raft_ids::{Incarnation, LogId};
use crate::state::{Command, Outcome};

openraft::declare_raft_types!(
    pub Types: D = Command, R = Outcome, NodeId = Incarnation, Node = openraft::EmptyNode
);

pub type Entry = alias::EntryOf<Types>;
pub type LeaderId = alias::LeaderIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, bytes::Bytes>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type Membership = openraft::Membership<Incarnation, openraft::EmptyNode>;

/// All that Raft must not forget, since an entry's id stands for all earlier entries too.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    pub vote: Vote,
    pub last: LogId,
}

/// Roughly an entry's encoded size.
pub fn weight(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(command) => command.weight(),
        _ => 256,
    }
}
