//! Whether the counts of an earlier era still mean the same deposits.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RenumberedRequest {
    /// The `coverage.era` of the answers to compare.
    pub eras: BTreeSet<String>,
    /// Lab to N, as in an answer's `covered`.
    pub counts: BTreeMap<String, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Renumbered {
    /// The labs whose deposits 1 to N may not be the same in all those eras.
    pub labs: BTreeSet<String>,
}
