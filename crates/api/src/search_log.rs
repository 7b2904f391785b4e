//! What a lab tells its curators about who searched it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The batches that reached one node of a lab, latest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SearchLog {
    pub lab: String,
    pub searchers: Vec<Searcher>,
}

/// One researcher on one day (UTC).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Searcher {
    pub researcher: String,
    /// The time of the day's first batch, in seconds since 1970.
    pub first: u64,
    /// The time of the day's last batch, in seconds since 1970.
    pub last: u64,
    pub batches: u64,
    /// The query spectra that were routed to this lab.
    pub spectra: u64,
}
