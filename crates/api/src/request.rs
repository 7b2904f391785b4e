//! A search request, and every check that it must pass.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Problem;

pub const MAX_BATCH_SPECTRA: usize = 200;
pub const MAX_SPECTRUM_PEAKS: usize = 200_000;
pub const MAX_SEARCH_BODY_BYTES: usize = 32 << 20;
pub const MAX_ID_BYTES: usize = 1024;
pub const MAX_DEADLINE_MS: u64 = 60_000;

const DEFAULT_DEADLINE_MS: u64 = 1000;

/// A batch of spectra and how to search them. Only `spectra` is required.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    #[schema(max_items = 200)]
    pub spectra: Vec<QuerySpectrum>,
    /// How many hits to return for each spectrum.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 10, minimum = 1, maximum = 100)]
    pub k: Option<i64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub distinct: Option<Distinct>,
    /// The precursor tolerance, plus or minus.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 20)]
    pub precursor_ppm: Option<f64>,
    /// The precursor tolerance in m/z, plus or minus. Replaces `precursor_ppm`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 500)]
    pub precursor_da: Option<f64>,
    /// By how many carbon-13 steps the query's precursor may lie above the library's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = json!([0]))]
    pub isotope_errors: Option<Vec<i64>>,
    /// The fragment tolerance in m/z, plus or minus.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 0.02, maximum = 1)]
    pub fragment_da: Option<f64>,
    /// Replaces `fragment_da`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fragment_ppm: Option<f64>,
    /// Hits that score less are left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 0, minimum = 0, maximum = 1)]
    pub min_score: Option<f64>,
    /// The answer is written within this time of the request's arrival, with the labs heard by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 1000, minimum = 1, maximum = 60000)]
    pub deadline_ms: Option<i64>,
}

/// A raw MS/MS spectrum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuerySpectrum {
    /// Any label; it comes back with the result.
    #[serde(default)]
    #[schema(example = "scan=17", max_length = 1024)]
    pub id: String,
    #[schema(example = 582.3189)]
    pub precursor_mz: f64,
    /// Null or 0 when unknown.
    #[serde(default)]
    #[schema(example = 2, minimum = 0)]
    pub charge: Option<i64>,
    /// In any order.
    #[schema(example = json!([175.119]))]
    pub mz: Vec<f64>,
    /// One for each `mz`.
    #[schema(example = json!([1200.0]))]
    pub intensity: Vec<f64>,
}

/// With `peptide`, the default, only the best hit of each peptide counts; with `spectrum`, all do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Distinct {
    Peptide,
    Spectrum,
}

/// Reads the body of `POST /v1/search`.
pub fn parse_search(body: &[u8]) -> Result<SearchRequest, Problem> {
    serde_json::from_slice(body).map_err(|error| Problem::bad_request(error.to_string()))
}

impl SearchRequest {
    pub fn deadline(&self) -> Duration {
        let milliseconds = self.deadline_ms.map_or(DEFAULT_DEADLINE_MS, |ms| ms.max(1) as u64);
        Duration::from_millis(milliseconds.min(MAX_DEADLINE_MS))
    }
}
