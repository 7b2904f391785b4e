//! Routing, ceilings, merging, coverage and deadlines, as state machines with no sockets and no
//! clock: events and the time go in, commands come out.
//!
//! A batch enters at a gateway's [`Coordinator`], descends through an [`Aggregator`] in each tier as
//! [`Request`]s, and comes back as [`Reply`]s.
//!
//! # Invariants
//!
//! - Every request pins each lab to the deposits in the gateway's [`View`]. All replies about a lab
//!   therefore agree, and it does not matter how many of them arrive, or in which order. If the lab
//!   is ahead and its pin moves, replies about the older pin are dropped whole.
//! - A lab may instead [extend](Reply::extended) its pin by later deposits. That only adds candidates,
//!   so replies about several such pins merge into the exact hits of the highest.
//! - A reply's hits and the labs that it covers are one value: it is merged whole or not at all,
//!   and a covered lab stays covered. So the k-th score of a list never falls, and it is safe to
//!   withhold whatever lies strictly below it.

mod aggregator;
mod bin_index;
mod gateway;
mod lab;
mod leaf;
mod overload;
mod parent_node;
mod protocol;
mod relay;
mod tuning;

pub use aggregator::Aggregator;
pub use gateway::coordinator::{BatchId, Coordinator};
pub use gateway::freshness::{Freshness, Moment, Page, REFRESH_EVERY, TICK};
pub use gateway::pending_batch::Answer;
pub use gateway::pinning::{LateRead, LateStep, Members, Pinned, Pinning, PinningStep};
pub use gateway::reads::{POLL, Read, Reads, Renewal, Wanted};
pub use gateway::selection::Selection;
pub use gateway::view::{Batch, Member, Roster, View};
pub use lab::access::{
    Access, Budgets, Decisions, Permission, Policy, PolicyEdit, PolicyVersion, Usage,
    UsageOfFormat1,
};
pub use lab::leaf_link::{FrameActions, LeafLink, LogEntry};
pub use lab::searchable::{Lease, SearchableState};
pub use lab::turns::Turns;
pub use leaf::inbound_limit::InboundLimit;
pub use leaf::outlines::PairCounts;
pub use overload::admission::AdmissionError;
pub use overload::backlog::Backlog;
pub use overload::cost::{LOOKUP_COST, batch_cost, is_costly, relative_cost};
pub use overload::priority::Priority;
pub use parent_node::{ChildId, ChildKind, Command, ParentId, ParentNode};
pub use protocol::by_context::{ByContext, ContextShare};
pub use protocol::catch_up_hint::CatchUpHint;
pub use protocol::count::{Count, Forms, MAX_SEQUENCES};
pub use protocol::era::EraId;
pub use protocol::fetch_peaks::{PeaksFetch, PeaksReply};
pub use protocol::hits::Hits;
pub use protocol::message::{
    BatchParams, Decline, Down, GuardedSearches, MAX_LABS, Outcome, Pin, Reason, Reply, Request,
    Route, ShedCounts, Target, Up, Work,
};
pub use protocol::packed_batch::{MAX_QUERY_ENTRIES, PackedBatch, QueryEntry, QuerySubset};
pub use protocol::queue_delay::QueueDelay;
pub use protocol::retirements::Retirements;
pub use protocol::{notice_frame, pieces, wire};
pub use relay::HEARTBEAT;
pub use tuning::Tuning;
