//! Which deposits a researcher wants searched.

use std::collections::{BTreeMap, HashMap};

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

    /// Says of each context whether the filter keeps it. A lab has few distinct values, and each is
    /// judged once.
    pub fn test<'a>(&self) -> impl FnMut(&'a DepositContext) -> bool {
        let mut fields =
            Vec::from_iter(self.0.chunk_by(|one, next| one.0 == next.0).map(|values| {
                let wanted = Vec::from_iter(values.iter().flat_map(|(field, it)| keys(*field, it)));
                (values[0].0, wanted, HashMap::new())
            }));
        move |context| {
            fields.iter_mut().all(|(field, wanted, verdicts)| {
                let is_wanted = |key: &String| {
                    let year = key.get(..4).filter(|_| *field == Field::Collected);
                    wanted.iter().any(|it| it == key || Some(it.as_str()) == year)
                };
                context.get(*field).is_some_and(|value| {
                    *verdicts
                        .entry(value)
                        .or_insert_with(|| keys_of_deposit(*field, value).iter().any(is_wanted))
                })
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
