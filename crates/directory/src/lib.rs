//! The directory: which labs are members, which precursor bins each holds, and its deposits in order.
//!
//! Nodes use a [`DirectoryClient`]. A [`Replica`] keeps the state with openraft, and distrusts its
//! own disk at every boot: it comes back under a new name, and votes only once it has caught up.

mod change_feed;
pub mod check_in;
mod client;
mod enrolment;
mod era;
mod era_ends;
mod error;
pub mod founding;
#[doc(hidden)]
pub mod fuzzing;
mod glance;
mod handover;
mod hearing;
mod held;
pub mod keepers;
mod keeping;
mod loss;
mod missed_removals;
mod notice;
mod notice_board;
mod numbering;
mod owner;
mod paging;
mod protocol;
mod raft;
mod raft_ids;
mod reading;
mod records;
mod registering;
mod replica;
mod replicas;
mod restoration;
mod revocation;
mod sealed_context;
mod seen_histories;
mod state;
mod storage;
#[cfg(test)]
mod tests;
pub mod tree;
mod vitals;
mod witness;

pub use change_feed::ChangeFeed;
pub use client::DirectoryClient;
pub use client::absentees::{Absence, Absentees};
pub use client::first_read::MarkedLedger;
pub use client::spreading::Unheard;
pub use enrolment::{AddressHash, Enrolment};
pub use era::{Cursor, Era, Stamp, WENT_BACK, loss_warning};
pub use era_ends::EraEnds;
pub use error::DirectoryError;
pub use glance::Census;
pub use handover::{Handover, describe_handover};
pub use hearing::Hearing;
pub use held::HeldRevocations;
pub use keeping::keep_forever;
pub use loss::{Loss, LossMark, Losses, Sighting, proven_prefix};
pub use notice::{AcceptanceNotice, Notice, RetirementNotice};
pub use notice_board::{NoticeBoard, PostedNotice};
pub use numbering::{Dispute, Numbering, Settlement, Side};
pub use owner::Owner;
pub use reading::Reading;
pub use records::*;
pub use registering::register_forever;
pub use replica::{Replica, ReplicaConfig, ReplicaError, WitnessFile};
pub use replicas::{OwnAddresses, Replicas};
pub use restoration::{MAX_DEPOSITS_AT_ONCE, Publication, Restoration};
pub use revocation::{Exclusion, Revocation, SealedRevocation};
pub use sealed_context::{ContextVersion, MAX_SEALED_CONTEXT};
pub use seen_histories::{SeenHistories, Withheld};
pub use state::researchers::{MAX_ENTRANTS, check_entrants, misspelt};
pub use state::{
    Amendment, Command, CommitCondition, Compared, Comparison, LINK_STEM, LabChange, Proviso,
    RecordBasis, State, VOLUME, check_name, closing_of, replacement_link,
};
pub use vitals::{Cause, Ending, LabFigures, OwnLab, Symptom, Vitals, unix_time};
pub use witness::Witness;
