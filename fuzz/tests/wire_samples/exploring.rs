//! Finding values of a type that between them show every variant and every field.
//!
//! It starts from zeros, changes one byte at a time, and keeps what decodes to something new. So no
//! list of messages has to be kept by hand, and none can be forgotten.

use std::collections::{BTreeSet, VecDeque};

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Longer than any value that is mostly zeros.
const INPUT_BYTES: usize = 2048;
/// So many numbers in a row that show nothing new mean that the byte has no further variant.
const DULL_NUMBERS: usize = 3;
const MOST_VALUES: usize = 2000;
const MOST_WORDS: usize = 3;
/// A field goes by its own name and those just above it.
const NAMES_IN_A_TRAIT: usize = 3;

/// `words` are the encodings of what zeros cannot stand for, such as a bitmap.
pub fn explore<T: Serialize + DeserializeOwned>(words: &[Vec<u8>]) -> Vec<T> {
    let (mut values, mut seen, mut queue) = (Vec::new(), BTreeSet::new(), VecDeque::new());
    let mut try_start = |start: Vec<u8>, queue: &mut VecDeque<_>| {
        let Some((value, bytes)) = complete::<T>(&start, words, MOST_WORDS) else { return false };
        let before = seen.len();
        seen.extend(traits_of(&serde_json::to_value(&value).unwrap()));
        if seen.len() > before {
            values.push(value);
            assert!(values.len() <= MOST_VALUES, "data passes for names: {seen:?}");
            queue.push_back((start.len(), bytes));
        }
        seen.len() > before
    };
    assert!(try_start(Vec::new(), &mut queue), "{} needs a word", std::any::type_name::<T>());
    while let Some((fixed, bytes)) = queue.pop_front() {
        for place in fixed..bytes.len() {
            let (mut number, mut dull) = (0, 0);
            while dull < DULL_NUMBERS {
                number += 1;
                let is_new = try_start([&bytes[..place], &[number]].concat(), &mut queue);
                dull = if is_new { 0 } else { dull + 1 };
            }
        }
    }
    values
}

/// The value that begins so and goes on with zeros, or with a word where a zero is refused.
fn complete<T: DeserializeOwned>(
    start: &[u8],
    words: &[Vec<u8>],
    most_words: usize,
) -> Option<(T, Vec<u8>)> {
    let mut bytes = [start, &[0; INPUT_BYTES]].concat();
    let mut reader = postcard::Deserializer::from_bytes(&bytes);
    let value = T::deserialize(&mut reader);
    let read = bytes.len() - reader.finalize().unwrap().len();
    bytes.truncate(read);
    match value {
        Ok(value) => Some((value, bytes)),
        Err(_) if read <= start.len() || most_words == 0 => None,
        Err(_) => (words.iter())
            .find_map(|word| complete(&[&bytes[..read - 1], word].concat(), words, most_words - 1)),
    }
}

/// Which variants and fields the value has, and which of those fields are empty.
pub fn traits_of(value: &Value) -> BTreeSet<String> {
    fn collect<'a>(value: &'a Value, names: &mut Vec<&'a str>, all: &mut BTreeSet<String>) {
        let is_name = |text: &str| {
            text.len() > 1
                && text.starts_with(|first: char| first.is_ascii_alphabetic())
                && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
        };
        let state = match value {
            Value::Object(fields) if !fields.is_empty() => {
                return fields.iter().for_each(|(key, field)| {
                    names.push(if is_name(key) { key } else { "key" });
                    collect(field, names, all);
                    names.pop();
                });
            }
            Value::Array(items) if !items.is_empty() => {
                // A short list may be a tuple, whose places are fields.
                let places =
                    ["0", "1", "2", "3"].into_iter().filter(|_| matches!(items.len(), 2..=4));
                let mut places = places.filter(|_| items.iter().any(|item| *item != items[0]));
                for item in items {
                    let depth = names.len();
                    names.extend(places.next().filter(|_| !item.is_object() && !item.is_array()));
                    collect(item, names, all);
                    names.truncate(depth);
                }
                "filled"
            }
            Value::String(text) if is_name(text) => text,
            Value::String(text) if !text.is_empty() => "set",
            Value::Number(number) if number.as_f64() != Some(0.0) => "set",
            Value::Bool(true) => "set",
            Value::Null => "absent",
            _ => "empty",
        };
        let nearest = &names[names.len().saturating_sub(NAMES_IN_A_TRAIT)..];
        all.insert(format!("{}: {state}", nearest.join(".")));
    }
    let mut all = BTreeSet::new();
    collect(value, &mut Vec::new(), &mut all);
    all
}
