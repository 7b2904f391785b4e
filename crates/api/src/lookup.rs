//! Asking which labs hold a peptide.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Coverage, Problem, SearchRequest, Status};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct LookupRequest {
    /// In ProForma, or in any notation that a deposit may use. A charge is ignored.
    #[param(example = "LVNELTEFAK")]
    pub peptide: String,
    /// As for a search.
    #[param(default = 1000, minimum = 1, maximum = 60000)]
    pub deadline_ms: Option<i64>,
}

impl LookupRequest {
    pub fn deadline(&self) -> Result<Duration, Problem> {
        let search = SearchRequest { deadline_ms: self.deadline_ms, ..SearchRequest::default() };
        search.options().map(|_| search.deadline())
    }
}

/// The exact count of a peptide's spectra, over the labs and deposits that `coverage` lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LookupAnswer {
    pub status: Status,
    pub coverage: Coverage,
    /// What was looked up, in canonical ProForma.
    pub peptide: String,
    /// The covered labs that hold it, in order of name.
    pub labs: Vec<LabCount>,
    /// Whom to write to, for the labs that hold it or have declined.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contacts: BTreeMap<String, String>,
    /// One for each unknown modification. If it is misspelt, labs that hold the peptide are not listed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LabCount {
    pub lab: String,
    /// At any charge.
    pub spectra: u64,
}
