//! Whether a filter still keeps the same deposits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// It has no entry for a lab that a search would have missed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FilterMarks {
    pub labs: BTreeMap<String, FilterMark>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FilterMark {
    /// N, as in an answer's `covered`.
    pub deposits: u32,
    /// It stands for those of the deposits 1 to N that the search would read.
    pub mark: String,
}
