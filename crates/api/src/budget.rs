//! What is left of a researcher's daily budgets.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Budgets {
    /// Lab to the spectra that you may still send it today. A lab that trusts you, or has no
    /// deposit, is not listed.
    pub left: BTreeMap<String, u64>,
    /// The labs that did not say, each with its reason as in a search's coverage.
    pub missing: BTreeMap<String, String>,
}
