//! What a lab tells its curators about who searched it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The batches that reached one node of a lab, latest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SearchLog {
    pub lab: String,
    /// The spectra that a researcher who is not trusted may send the lab in a day.
    #[serde(default)]
    pub daily_budget: u64,
    pub searchers: Vec<SearchLogRow>,
}

/// Everybody whom one node of a lab has in its log of searches, whether it answered them or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeenNames {
    pub researchers: BTreeSet<String>,
    /// The groups that those researchers were in when they searched.
    pub groups: BTreeSet<String>,
}

/// One researcher on one day (UTC).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SearchLogRow {
    pub researcher: String,
    /// The time of the day's first batch, in seconds since 1970.
    pub first: u64,
    /// The time of the day's last batch, in seconds since 1970.
    pub last: u64,
    /// The batches that were searched.
    pub batches: u64,
    /// The query spectra that were routed to this lab.
    pub spectra: u64,
    /// The spectra charged to the day's budget, by all the lab's nodes together.
    #[serde(default)]
    pub budget_used: u64,
    #[serde(default)]
    pub declined: DeclineCounts,
    /// The options of the batches, searched or declined, the commonest first.
    #[serde(default)]
    pub options: Vec<OptionsUsed>,
}

/// How many requests were declined, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeclineCounts {
    pub access: u64,
    pub options: u64,
    pub budget: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OptionsUsed {
    /// Those that differ from the defaults, as in `k=100 precursor_da=500`; or `defaults`; or
    /// `other` for all sets of options beyond a day's first few.
    pub options: String,
    pub batches: u64,
}
