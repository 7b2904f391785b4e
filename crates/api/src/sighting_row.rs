//! One row of an answer about sightings.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One lab's matches of a query spectrum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sighting {
    pub lab: String,
    /// That of the best match, rounded down to two decimals.
    #[schema(example = 0.94)]
    pub score: f64,
    /// That of the best match, or null if it is unidentified.
    #[schema(required)]
    pub peptide: Option<String>,
    /// How many of the lab's spectra match.
    pub spectra: u64,
    /// How many deposits hold those.
    pub deposits: u32,
    /// The month of the earliest of those deposits, or null if that has no date.
    #[schema(required, example = "2026-11")]
    pub first_deposited: Option<String>,
    pub best: BestMatch,
}

/// The match that a search would rank first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BestMatch {
    pub deposit: u32,
    /// The entry's place in the deposited file, from 0.
    pub index: u32,
}

impl Sighting {
    /// Puts one spectrum's rows in the order of an answer.
    pub fn sort(rows: &mut [Sighting]) {
        rows.sort_by(|one, next| next.score.total_cmp(&one.score).then(one.lab.cmp(&next.lab)));
    }
}
