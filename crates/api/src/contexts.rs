//! Deposits' contexts, as requests and answers have them.

use std::collections::BTreeMap;

use context::{ContextFilter, InvalidContext};

use crate::{Problem, SearchRequest};

/// A field's name to its value.
pub type ContextFields = BTreeMap<String, String>;
/// Lab to deposit to its context.
pub type DepositContexts = BTreeMap<String, BTreeMap<String, ContextFields>>;

impl SearchRequest {
    /// Checks `where`. There is a filter, which may keep all, if the answer is to have contexts.
    pub fn context_filter(&self) -> Result<Option<ContextFilter>, Problem> {
        let filter = self.filter.as_ref().map(ContextFilter::from_map).transpose()?;
        Ok(filter.or_else(|| (self.context == Some(true)).then(ContextFilter::default)))
    }
}

/// Adds the `others` that `contexts` lacks.
pub fn add_contexts(contexts: &mut DepositContexts, others: DepositContexts) {
    for (lab, mut deposits) in others {
        let own = contexts.entry(lab).or_default();
        deposits.retain(|deposit, _| !own.contains_key(deposit));
        own.extend(deposits);
    }
}

impl From<InvalidContext> for Problem {
    fn from(error: InvalidContext) -> Problem {
        Problem::bad_request(error.to_string())
    }
}
