//! The tree of aggregators, and how each node finds its place in it.
//!
//! Every aggregator registers with every replica, each second. None of that goes through the log, so
//! a directory that was restored or emptied knows the whole tree again a second later. Nodes hear of
//! it when they check in, save it, and choose their own parents from it.

mod known;
mod link;
mod liveness;
mod messages;
mod plan;
mod ranking;
pub(crate) mod registry;
#[cfg(test)]
mod tests;
mod uplinks;

pub use known::Tree;
pub use link::{Parents, Uplink};
pub use messages::{Chart, Child, DrainState, Orders, Registration, Station, TreeNews, TreeQuery};
pub use ranking::{REGION_PREFIX, Seeker, Wishes};
pub use uplinks::keep_linked;
