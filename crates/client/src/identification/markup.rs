//! Text within HTML or SVG.

/// For text between tags; none from outside goes into an attribute.
pub(crate) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
