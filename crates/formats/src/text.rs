//! Small things done to a file's text, whatever its format.

/// A file's own text, made short and safe to print.
pub(crate) fn excerpt(text: impl AsRef<[u8]>) -> String {
    const MAX_BYTES: usize = 120;
    let text = text.as_ref();
    let shown = String::from_utf8_lossy(&text[..text.len().min(MAX_BYTES)]);
    let ellipsis = if text.len() > MAX_BYTES { "..." } else { "" };
    shown.replace(char::is_control, " ") + ellipsis
}

pub(crate) fn leading_integer(text: &str) -> Option<u64> {
    text.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
}
