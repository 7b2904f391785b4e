//! Routing, ceilings, merging, coverage and deadlines, as state machines with no sockets and no
//! clock: events and the time go in, commands come out.
//!
//! A batch enters at a gateway's [`Coordinator`], descends through one [`Relay`] in each tier as
//! [`Ask`]s, and comes back as [`Reply`]s.
//!
//! # Invariants
//!
//! - Every ask pins each lab to the deposits in the gateway's [`View`]. All replies about a lab
//!   therefore agree, and it does not matter how many of them arrive, or in which order.
//! - A reply's hits and the labs that it covers are one value: it is merged whole or not at all,
//!   and a covered lab stays covered. So the k-th score of a list never falls, and it is safe to
//!   withhold whatever lies strictly below it.

mod access;
mod admission;
mod allowance;
mod atlas;
mod coordinator;
mod cost;
mod errand;
mod hits;
mod inquiry;
mod lab;
mod lag;
mod limit;
mod message;
mod outlines;
mod pack;
mod priority;
mod relay;
mod reminder;
mod selection;
mod send_limit;
mod slow_labs;
mod tuning;
mod view;
mod wave;
pub mod wire;

pub use access::{Access, Budgets, Permission, Policy, Usage};
pub use admission::{Admission, Pace, Refusal, Ticket};
pub use coordinator::{BatchId, Coordinator};
pub use cost::{batch_cost, is_costly, relative_cost};
pub use errand::{Errand, Showing};
pub use hits::Hits;
pub use inquiry::Answer;
pub use lab::{FrameActions, LabState, LeafLink, LogEntry};
pub use lag::Lag;
pub use message::{
    Ask, Decline, Down, Guard, Outcome, Pin, Reason, Reply, Route, ShedCounts, Target, Terms, Up,
};
pub use outlines::PairCounts;
pub use pack::{MAX_PROBES, Pack, Probe, Probes};
pub use priority::Priority;
pub use relay::{ChildId, ChildKind, Command, PULSE, ParentId, Relay};
pub use reminder::Reminder;
pub use selection::Selection;
pub use send_limit::SendLimit;
pub use tuning::Tuning;
pub use view::{Batch, Member, Roster, View};
