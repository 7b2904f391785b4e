//! Asking which labs hold a peptide, or any form of some sequences.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::contexts::conditions_in;
use crate::{Coverage, DepositContexts, Problem, SearchRequest, Status, parse_filter};

pub const MAX_LOOKUP_SEQUENCES: usize = 2000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct LookupRequest {
    /// In ProForma, or in any notation that a deposit may use. A charge is ignored.
    #[param(example = "LVNELTEFAK")]
    pub peptide: Option<String>,
    /// In place of `peptide`: bare residues, to find every modified form, with I and L alike.
    pub sequence: Option<String>,
    /// As for a search.
    #[param(default = 1000, minimum = 1, maximum = 60000)]
    pub deadline_ms: Option<i64>,
    /// Count only the deposits that have one of the given values in every named field of their
    /// context. Semicolons separate the conditions.
    #[serde(rename = "where")]
    #[param(example = "organism=human;origin=clinical")]
    pub filter: Option<String>,
    /// Say in which contexts the spectra are, as `where` does too.
    pub context: Option<bool>,
}

impl LookupRequest {
    /// Checks the options, and gives them as those of a search without spectra.
    pub fn options(&self) -> Result<SearchRequest, Problem> {
        let filter = self
            .filter
            .as_ref()
            .map(|text| parse_filter(conditions_in(text).iter().map(String::as_str)))
            .transpose()?;
        let LookupRequest { deadline_ms, context, .. } = *self;
        let search = SearchRequest { deadline_ms, filter, context, ..SearchRequest::default() };
        search.options().map(|_| search)
    }

    pub fn deadline(&self) -> Result<Duration, Problem> {
        Ok(self.options()?.deadline())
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
    /// For a `peptide` without modifications: the covered labs that hold other forms of its sequence.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_forms: Vec<LabCount>,
    /// Whom to write to, for the labs that hold it or have declined.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contacts: BTreeMap<String, String>,
    /// One for each unknown modification. If it is misspelt, labs that hold the peptide are not listed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// With `where` or `context`: lab to deposit to its context, for the deposits in `by_context`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, BTreeMap<String, String>>>)]
    pub deposits: DepositContexts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LabCount {
    pub lab: String,
    /// At any charge.
    pub spectra: u64,
    /// For a sequence: each peptide that those spectra are of, with its count.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forms: BTreeMap<String, u64>,
    /// With `where` or `context`: the spectra of each context. The key is one of the lab's
    /// `deposits`, which stands for all that have the same context.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub by_context: BTreeMap<String, u64>,
}

/// Each sequence costs one spectrum of the budget at a guarded lab.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SequencesRequest {
    /// Bare residues.
    #[schema(min_items = 1, max_items = 2000, example = json!(["LVNELTEFAK"]))]
    pub sequences: Vec<String>,
    /// This and the other options are as for a search.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 1000, minimum = 1, maximum = 60000)]
    pub deadline_ms: Option<i64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub labs: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exclude_labs: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<BTreeMap<String, u32>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<BTreeMap<String, u32>>,
    #[serde(rename = "where", default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<BTreeMap<String, Vec<String>>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<bool>,
}

impl SequencesRequest {
    /// Checks every field, and gives the options as those of a search without spectra.
    pub fn options(&self) -> Result<SearchRequest, Problem> {
        match self.sequences.len() {
            0 => return Err(Problem::bad_request("sequences is empty; give at least one")),
            1..=MAX_LOOKUP_SEQUENCES => {}
            count => {
                return Err(Problem::too_large(format!(
                    "there are {count} sequences; ask for at most {MAX_LOOKUP_SEQUENCES} at a time"
                )));
            }
        }
        let is_bare = |text: &String| {
            (1..=spectra::Entry::MAX_PEPTIDE_BYTES).contains(&text.len())
                && text.bytes().all(|letter| letter.is_ascii_uppercase())
        };
        if let Some(wrong) = self.sequences.iter().find(|text| !is_bare(text)) {
            return Err(Problem::bad_request(format!(
                "\"{wrong:.100}\" is not a peptide's bare sequence; write only its residues, in \
                 capitals, as in LVNELTEFAK"
            )));
        }
        let search = SearchRequest {
            deadline_ms: self.deadline_ms,
            labs: self.labs.clone(),
            exclude_labs: self.exclude_labs.clone(),
            as_of: self.as_of.clone(),
            after: self.after.clone(),
            filter: self.filter.clone(),
            context: self.context,
            ..SearchRequest::default()
        };
        search.options().map(|_| search)
    }
}

/// The exact counts of every form of each sequence, over the labs and deposits that `coverage` lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SequencesAnswer {
    pub status: Status,
    pub coverage: Coverage,
    /// One for each sequence, in the order of the request.
    pub results: Vec<SequenceResult>,
    /// Whom to write to, for the labs that hold a sequence or have declined.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contacts: BTreeMap<String, String>,
    /// With `where` or `context`: lab to deposit to its context, for the deposits in `by_context`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, BTreeMap<String, String>>>)]
    pub deposits: DepositContexts,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SequenceResult {
    pub sequence: String,
    /// The covered labs that hold a form of it, in order of name.
    pub labs: Vec<LabCount>,
}
