//! The fields of a context, and the values that each takes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_VALUE_BYTES: usize = 120;
const ORIGINS: [&str; 6] =
    ["clinical", "environmental", "cultured", "synthetic", "consensus", "predicted"];

/// Stored contexts list their values in this order: add fields only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Field {
    Organism,
    Tissue,
    Disease,
    Country,
    Collected,
    Instrument,
    Fragmentation,
    Label,
    Dataset,
    Origin,
}

/// Why a context or a filter is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidContext {
    #[error("a context has no field `{:.40}`; the fields are {}", .0.escape_debug().to_string(), Field::ALL.map(Field::name).join(", "))]
    UnknownField(String),
    #[error("{0} takes a text of 1 to {MAX_VALUE_BYTES} bytes, with no tab or line break")]
    Text(Field),
    #[error("collected takes a month, such as 2026-11, and not `{0}`")]
    Month(String),
    #[error("origin is one of {}, and not `{}`", ORIGINS.join(", "), .0)]
    Origin(String),
    #[error("a context may take {0} bytes in all; shorten its values")]
    LongContext(usize),
    #[error("a filter may list {0} values in all; search for fewer at a time")]
    LongFilter(usize),
    #[error("the filter lists no value for {0}; list one, or leave the field out")]
    NoValue(Field),
}

impl Field {
    pub const ALL: [Field; 10] = [
        Field::Organism,
        Field::Tissue,
        Field::Disease,
        Field::Country,
        Field::Collected,
        Field::Instrument,
        Field::Fragmentation,
        Field::Label,
        Field::Dataset,
        Field::Origin,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Field::Organism => "organism",
            Field::Tissue => "tissue",
            Field::Disease => "disease",
            Field::Country => "country",
            Field::Collected => "collected",
            Field::Instrument => "instrument",
            Field::Fragmentation => "fragmentation",
            Field::Label => "label",
            Field::Dataset => "dataset",
            Field::Origin => "origin",
        }
    }

    /// Control characters are refused because these texts end up on other people's terminals.
    pub fn check(self, value: &str) -> Result<(), InvalidContext> {
        if !(1..=MAX_VALUE_BYTES).contains(&value.len()) || value.contains(char::is_control) {
            return Err(InvalidContext::Text(self));
        }
        alternatives(value).try_for_each(|one| match self {
            Field::Collected if !is_month(one) => Err(InvalidContext::Month(one.into())),
            Field::Origin if !ORIGINS.iter().any(|origin| origin.eq_ignore_ascii_case(one)) => {
                Err(InvalidContext::Origin(one.into()))
            }
            _ if one.is_empty() => Err(InvalidContext::Text(self)),
            _ => Ok(()),
        })
    }
}

pub(crate) fn is_year(text: &str) -> bool {
    text.len() == 4 && text.bytes().all(|digit| digit.is_ascii_digit())
}

fn is_month(text: &str) -> bool {
    text.split_once('-').is_some_and(|(year, month)| {
        is_year(year) && matches!(month.as_bytes(), [b'0', b'1'..=b'9'] | [b'1', b'0'..=b'2'])
    })
}

impl FromStr for Field {
    type Err = InvalidContext;

    fn from_str(name: &str) -> Result<Field, InvalidContext> {
        let found = Field::ALL.into_iter().find(|field| field.name() == name);
        found.ok_or_else(|| InvalidContext::UnknownField(name.into()))
    }
}

impl fmt::Display for Field {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(self.name())
    }
}

/// A value such as `human | mouse` is both.
pub(crate) fn alternatives(value: &str) -> impl Iterator<Item = &str> {
    value.split('|').map(str::trim)
}
