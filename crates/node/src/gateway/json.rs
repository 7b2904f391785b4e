//! Writing JSON piece by piece, for answers that are too large to be built as values first.

use serde::Serialize;

#[inline]
pub(super) fn write(json: &mut Vec<u8>, before: &str, value: &impl Serialize) {
    json.extend_from_slice(before.as_bytes());
    serde_json::to_writer(json, value).expect("an answer has only string keys");
}

#[inline]
pub(super) fn write_text(json: &mut Vec<u8>, before: &str, text: &[u8]) {
    let is_plain = |&byte| (b' '..=b'~').contains(&byte) & (byte != b'"') & (byte != b'\\');
    if !text.iter().all(is_plain) {
        return write(json, before, &String::from_utf8_lossy(text));
    }
    json.extend_from_slice(before.as_bytes());
    json.push(b'"');
    json.extend_from_slice(text);
    json.push(b'"');
}

/// Ends a list or a map whose items are each followed by a comma.
pub(super) fn end_with(json: &mut Vec<u8>, bracket: u8) {
    json.pop_if(|last| *last == b',');
    json.push(bracket);
}
