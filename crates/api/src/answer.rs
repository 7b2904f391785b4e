//! The answer to a search.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The exact top k of each query spectrum, over the labs and deposits that `coverage` lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchAnswer {
    pub status: Status,
    pub coverage: Coverage,
    /// One for each query spectrum, in the order of the request.
    pub results: Vec<SpectrumResult>,
    /// Whom to write to about a hit, for the labs that have hits here.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contacts: BTreeMap<String, String>,
}

/// `complete` when no lab is missing and the gateway knows that its list of labs is fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Complete,
    Partial,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Complete => "complete",
            Self::Partial => "partial",
        }
    }
}

/// Every member lab is either covered or missing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// Lab to N: the answer is exact over that lab's deposits 1 to N.
    pub covered: BTreeMap<String, u32>,
    /// Lab to the reason why none of its spectra are in the answer.
    pub missing: BTreeMap<String, String>,
    /// Lab to the deposits among 1 to N that it has withdrawn, which were not searched.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retired: BTreeMap<String, Vec<u32>>,
    /// The gateway has not heard from the directory lately, so a new lab may be in neither list.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale_members: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SpectrumResult {
    /// The `id` of the query spectrum.
    pub id: String,
    /// Best first. Ties go by lab name, then deposit, then index.
    pub hits: Vec<Hit>,
}

/// A library spectrum that resembles the query. `lab`, `deposit` and `index` identify it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    /// Cosine similarity, to six decimals. It is not a probability.
    #[schema(example = 0.912345)]
    pub score: f64,
    /// Canonical ProForma, without the charge.
    #[schema(example = "LVNELTEFAK")]
    pub peptide: String,
    pub charge: u8,
    pub precursor_mz: f64,
    pub matched_peaks: u32,
    pub lab: String,
    /// The lab's deposits are numbered from 1.
    pub deposit: u32,
    /// The entry's place in the deposited file, from 0.
    pub index: u32,
    /// The Universal Spectrum Identifier, where the lab's file gave one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usi: Option<String>,
}
