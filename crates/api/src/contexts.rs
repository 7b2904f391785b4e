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

/// The `where` that has these conditions, each of which is like `organism=human`.
pub fn parse_filter<'a>(
    conditions: impl IntoIterator<Item = &'a str>,
) -> Result<BTreeMap<String, Vec<String>>, Problem> {
    let mut filter = BTreeMap::<_, Vec<_>>::new();
    for condition in conditions {
        let (field, value) = condition.split_once('=').filter(|(_, it)| !it.contains('=')).ok_or_else(|| {
            Problem::bad_request(format!(
                "a condition has one field and one value, as in organism=human, and is not like {:.100}",
                format!("{condition:?}")
            ))
        })?;
        filter.entry(field.trim().to_lowercase()).or_default().push(value.trim().to_owned());
    }
    Ok(filter)
}

/// The conditions of a query parameter. A semicolon parts two, and a doubled one is a value's own.
pub(crate) fn conditions_in(text: &str) -> Vec<String> {
    let mut conditions = Vec::<String>::new();
    for stretch in text.split(";;") {
        let mut begun = conditions.pop().map_or_else(String::new, |it| it + ";");
        conditions.extend(stretch.split(';').map(|piece| std::mem::take(&mut begun) + piece));
    }
    conditions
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
