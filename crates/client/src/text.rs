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

/// Text as a cell that no spreadsheet runs as a formula.
pub fn inert(text: &str) -> Cow<'_, str> {
    let text = printable(text);
    formats::guard_formulas(&text).map_or(text, Cow::Owned)
}

#[cfg(test)]
mod tests {
    use super::inert;

    #[test]
    fn a_formula_is_disarmed_and_ordinary_text_is_left_alone() {
        for (text, cell) in [
            ("=cmd|'/c calc'!A1", "'=cmd|'/c calc'!A1"),
            ("\t@SUM(A1)", "' @SUM(A1)"),
            ("\"+1\"", "'\"+1\""),
            ("mzspec:x;=1+1,-2", "mzspec:x;'=1+1,'-2"),
        ] {
            assert_eq!(inert(text), cell);
        }
        for text in
            ["mzspec:PXD1:run:scan:7:PEM[+15.99]K/2", "[Acetyl]-PEPK", "Ada, ada@hill.example"]
        {
            assert_eq!(inert(text), text);
        }
    }
}
