//! Which deposits a researcher wants searched.

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::field::is_year;
use crate::vocabulary::{keys, keys_of_deposit};
use crate::{DepositContext, Field, InvalidContext};

/// Every lab gets them with every batch.
const MAX_VALUES: usize = 64;

/// Keeps the deposits that have one of the listed values in every named field. The default keeps all.
///
/// Invariant: the values are checked, sorted and distinct.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(Field, String)>")]
pub struct ContextFilter(Vec<(Field, String)>);

impl ContextFilter {
    /// From the `where` of a request.
    pub fn from_map(map: &BTreeMap<String, Vec<String>>) -> Result<ContextFilter, InvalidContext> {
        let mut all = Vec::new();
        for (name, values) in map {
            let field = name.parse()?;
            if values.is_empty() {
                return Err(InvalidContext::NoValue(field));
            }
            let values = values.iter().take(MAX_VALUES + 1);
            all.extend(values.map(|value| (field, value.trim().to_owned())));
        }
        all.try_into()
    }

    pub fn keeps_all(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.0.iter().map(|(_, value)| value.len()).sum()
    }

    /// Each named field, with the keys of which a deposit needs one.
    pub(crate) fn wanted(&self) -> impl Iterator<Item = (Field, HashSet<String>)> {
        self.0.chunk_by(|one, next| one.0 == next.0).map(|values| {
            (values[0].0, values.iter().flat_map(|(field, it)| keys(*field, it)).collect())
        })
    }

    /// Says of each context whether the filter keeps it.
    pub fn test(&self) -> impl Fn(&DepositContext) -> bool {
        let fields = Vec::from_iter(self.wanted());
        move |context| {
            fields.iter().all(|(field, wanted)| {
                let keys = context.get(*field).map(|value| keys_of_deposit(*field, value));
                keys.iter().flatten().any(|key| wanted.contains(key))
            })
        }
    }
}

impl TryFrom<Vec<(Field, String)>> for ContextFilter {
    type Error = InvalidContext;

    fn try_from(mut values: Vec<(Field, String)>) -> Result<ContextFilter, InvalidContext> {
        if values.len() > MAX_VALUES {
            return Err(InvalidContext::LongFilter(MAX_VALUES));
        }
        for (field, value) in &values {
            if !(*field == Field::Collected && is_year(value)) {
                field.check(value)?;
            }
        }
        values.sort_unstable();
        values.dedup();
        Ok(ContextFilter(values))
    }
}
