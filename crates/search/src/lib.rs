//! Routing, ceilings, merging, coverage and deadlines, as state machines with no sockets and no
//! clock: events and the time go in, commands come out.
//!
//! A batch enters at a gateway's [`Coordinator`], descends through one [`Relay`] in each tier as
//! [`Request`]s, and comes back as [`Reply`]s.
//!
//! # Invariants
//!
//! - Every request pins each lab to the deposits in the gateway's [`View`]. All replies about a lab
//!   therefore agree, and it does not matter how many of them arrive, or in which order.
//! - A reply's hits and the labs that it covers are one value: it is merged whole or not at all,
//!   and a covered lab stays covered. So the k-th score of a list never falls, and it is safe to
//!   withhold whatever lies strictly below it.

mod access;
mod admission;
mod bin_index;
mod catch_up_hint;
mod coordinator;
mod cost;
mod extra_work;
mod fetch_peaks;
mod hits;
mod lab;
mod limit;
mod message;
mod outlines;
mod packed_batch;
mod pending_batch;
mod priority;
mod queue_delay;
mod relay;
mod selection;
mod send_limit;
mod slow_labs;
mod tuning;
mod view;
mod wave;
pub mod wire;

pub use access::{
    Access, Budgets, Decisions, Permission, Policy, PolicyEdit, PolicyVersion, Usage, UsageOfOneDay,
};
pub use admission::{Admission, AdmissionError, LatencySample, Permit};
pub use catch_up_hint::CatchUpHint;
pub use coordinator::{BatchId, Coordinator};
pub use cost::{LOOKUP_COST, batch_cost, is_costly, relative_cost};
pub use fetch_peaks::{PeaksFetch, PeaksReply};
pub use hits::Hits;
pub use lab::{FrameActions, LabState, LeafLink, LogEntry};
pub use message::{
    BatchParams, Decline, Down, Guard, Outcome, Pin, Reason, Reply, Request, Route, ShedCounts,
    Target, Up, Work,
};
pub use outlines::PairCounts;
pub use packed_batch::{MAX_QUERY_ENTRIES, PackedBatch, QueryEntry, QuerySubset};
pub use pending_batch::Answer;
pub use priority::Priority;
pub use queue_delay::QueueDelay;
pub use relay::{ChildId, ChildKind, Command, HEARTBEAT, ParentId, Relay};
pub use selection::Selection;
pub use send_limit::SendLimit;
pub use tuning::Tuning;
pub use view::{Batch, Member, Roster, View};
