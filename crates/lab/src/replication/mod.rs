//! The connections to the other nodes of the same lab. What is said on them is decided elsewhere.

pub mod budgets;
pub mod link;
pub mod notices;
pub mod peer;
mod sent_bars;
pub mod withdrawn_hashes;
