//! Reads an answer's status and coverage, and leaves its hits unread.

use std::fmt;
use std::marker::PhantomData;

use api::Status;
use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};

use crate::checker::{Listing, Members};

#[derive(Deserialize)]
struct Coverage<'a> {
    #[serde(borrow)]
    covered: Pairs<'a, u32>,
    #[serde(borrow)]
    missing: Pairs<'a, IgnoredAny>,
}

/// A JSON object as it was written, so that a repeated key is seen.
struct Pairs<'a, V>(Vec<(&'a str, V)>);

impl<'de: 'a, 'a, V: Deserialize<'de>> Deserialize<'de> for Pairs<'a, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Collect<'a, V>(PhantomData<Pairs<'a, V>>);
        impl<'de: 'a, 'a, V: Deserialize<'de>> Visitor<'de> for Collect<'a, V> {
            type Value = Pairs<'a, V>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an object with labs as its keys")
            }

            fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
                let pairs = std::iter::from_fn(|| map.next_entry().transpose());
                pairs.collect::<Result<_, _>>().map(Pairs)
            }
        }
        deserializer.deserialize_map(Collect(PhantomData))
    }
}

pub fn listing(answer: &[u8], members: &Members) -> Result<Listing, String> {
    let status: Status = field(answer, "\"status\":")?;
    let Coverage { covered, missing } = field(answer, "\"coverage\":")?;
    members.listing(status == Status::Complete, covered.0, missing.0.iter().map(|pair| pair.0))
}

/// The reason that an answer gives for a lab's absence.
pub fn reason(answer: &[u8], lab: &str) -> String {
    field(answer, &format!("\"{lab}\":")).unwrap_or_else(|error| error)
}

/// The value after the first `key`. Inside a JSON string its quotes would be escaped.
fn field<'a, T: Deserialize<'a>>(json: &'a [u8], key: &str) -> Result<T, String> {
    let start = memchr::memmem::find(json, key.as_bytes()).ok_or_else(|| format!("no {key}"))?;
    let mut rest = serde_json::Deserializer::from_slice(&json[start + key.len()..]);
    T::deserialize(&mut rest).map_err(|error| format!("unreadable {key} {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_is_read_and_a_repeated_lab_is_noticed() {
        let members = Members::new(vec!["a".into(), "b".into()]);
        let answer = br#"{"status": "partial", "coverage": {"covered": {"b": 3},
            "missing": {"a": "stalled"}}, "results": [never read"#;
        assert_eq!(listing(answer, &members).unwrap().counts, [None, Some(3)]);
        assert_eq!(reason(answer, "a"), "stalled");
        let twice =
            br#"{"status":"complete","coverage":{"covered":{"a":1,"b":1,"a":1},"missing":{}}}"#;
        assert_eq!(listing(twice, &members).unwrap_err(), "a is listed twice");
    }
}
