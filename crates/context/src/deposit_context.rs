//! One deposit's context.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Field, InvalidContext};

/// At most one value for each field, as the curator wrote it.
///
/// Invariant: the text has checked values in the order of [`Field::ALL`], with tabs between them and
/// none at the end. Disks and the wire hold that text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DepositContext(Arc<str>);

impl DepositContext {
    pub const MAX_BYTES: usize = 512;

    /// The same with these fields changed. A blank value removes its field.
    pub fn with<'a>(
        &'a self,
        changes: impl IntoIterator<Item = (Field, &'a str)>,
    ) -> Result<DepositContext, InvalidContext> {
        let mut values = [""; Field::ALL.len()];
        for (field, value) in self.iter().chain(changes) {
            let value = value.trim();
            if !value.is_empty() {
                field.check(value)?;
            }
            values[field as usize] = value;
        }
        DepositContext::decode(values.join("\t").trim_end_matches('\t'))
    }

    /// The same without these fields, or without only the given one of a field's values.
    pub fn without(&self, parts: &[(Field, Option<String>)]) -> DepositContext {
        let mut values = Field::ALL.map(|_| String::new());
        for (field, value) in self.iter() {
            let named = || parts.iter().filter(|(it, _)| *it == field).map(|(_, one)| one);
            let is_named = |one: &&str| {
                named().any(|it| it.as_ref().is_none_or(|it| it.eq_ignore_ascii_case(one.trim())))
            };
            let left = Vec::from_iter(value.split('|').filter(|it| !is_named(it)));
            values[field as usize] = left.join("|").trim().into();
        }
        DepositContext(values.join("\t").trim_end_matches('\t').into())
    }

    /// From the names of fields and their values, as JSON and query parameters have them.
    pub fn from_map(map: &BTreeMap<String, String>) -> Result<DepositContext, InvalidContext> {
        let values = map.iter().map(|(name, value)| Ok((name.parse()?, value.as_str())));
        DepositContext::default().with(values.collect::<Result<Vec<_>, _>>()?)
    }

    pub fn to_map(&self) -> BTreeMap<String, String> {
        self.iter().map(|(field, value)| (field.name().to_owned(), value.to_owned())).collect()
    }

    /// The reverse of [`encoded`](Self::encoded).
    pub fn decode(text: &str) -> Result<DepositContext, InvalidContext> {
        let context = DepositContext(text.trim_end_matches('\t').into());
        context.iter().try_for_each(|(field, value)| field.check(value))?;
        if text.len() > Self::MAX_BYTES {
            return Err(InvalidContext::LongContext(Self::MAX_BYTES));
        }
        Ok(context)
    }

    /// It is empty for a context without values, and has no control character but tabs.
    pub fn encoded(&self) -> &str {
        &self.0
    }

    /// Likewise, but never empty: a hit with no text at all says nothing of its context.
    pub fn for_a_hit(&self) -> &str {
        if self.is_empty() { "\t" } else { &self.0 }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, field: Field) -> Option<&str> {
        self.0.split('\t').nth(field as usize).filter(|value| !value.is_empty())
    }

    /// The fields that have a value, in their order.
    pub fn iter(&self) -> impl Iterator<Item = (Field, &str)> + Clone {
        let values = self.0.splitn(Field::ALL.len(), '\t');
        Field::ALL.into_iter().zip(values).filter(|(_, value)| !value.is_empty())
    }
}

impl TryFrom<String> for DepositContext {
    type Error = InvalidContext;

    fn try_from(text: String) -> Result<DepositContext, InvalidContext> {
        DepositContext::decode(&text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Field::{Collected, Dataset, Organism, Origin, Tissue};

    #[test]
    fn a_change_keeps_the_other_fields_and_a_blank_removes_one() {
        let first = DepositContext::default().with([(Dataset, " PXD1 "), (Organism, "human")]);
        let second = first.unwrap().with([(Tissue, "lung"), (Dataset, "")]).unwrap();
        assert_eq!(second.encoded(), "human\tlung");
        assert_eq!(DepositContext::from_map(&second.to_map()), Ok(second));
    }

    #[test]
    fn what_no_curator_may_give_is_refused() {
        let long = "x".repeat(121);
        for wrong in [
            (Collected, "2026-13"),
            (Collected, "2026-11-03"),
            (Collected, "2026"),
            (Origin, "patient"),
            (Tissue, "lung\tliver"),
            (Tissue, "\x1b[31m"),
            (Tissue, &long),
        ] {
            assert!(DepositContext::default().with([wrong]).is_err(), "{wrong:?}");
        }
        assert!(DepositContext::decode(&format!("{}synthetic\tmore", "\t".repeat(9))).is_err());
        assert!(DepositContext::decode(&format!("{0}\t{0}\t{0}\t{0}\t\t{0}", &long[1..])).is_err());
    }
}
