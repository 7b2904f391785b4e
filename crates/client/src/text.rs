//! Showing text that others wrote.

use std::borrow::Cow;

/// Text from a file or a lab, without anything that would break a row or steer a terminal.
pub fn printable(text: &str) -> Cow<'_, str> {
    if text.contains(char::is_control) {
        text.replace(char::is_control, " ").into()
    } else {
        text.into()
    }
}
