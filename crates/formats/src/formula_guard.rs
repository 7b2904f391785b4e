//! The apostrophe that keeps a spreadsheet from running text as a formula.

/// Some spreadsheets split a line at these too.
const SEPARATORS: [char; 2] = [',', ';'];

/// Spreadsheets may strip blanks and quotes first.
fn is_formula(cell: &str) -> bool {
    let is_ignored = |letter: char| letter.is_whitespace() || letter == '"';
    cell.trim_start_matches(is_ignored).starts_with(['=', '+', '-', '@'])
}

/// The text with an apostrophe before each formula. `None` if it has none.
pub fn guard_formulas(text: &str) -> Option<String> {
    let guard = |cell| if is_formula(cell) { "'" } else { "" };
    let cells = || text.split_inclusive(SEPARATORS);
    cells().any(is_formula).then(|| cells().flat_map(|cell| [guard(cell), cell]).collect())
}

/// Undoes [`guard_formulas`]. `None` if the text has no such apostrophe.
pub(crate) fn unguarded(text: &str) -> Option<String> {
    fn formula_in(cell: &str) -> Option<&str> {
        cell.strip_prefix('\'').filter(|rest| is_formula(rest))
    }
    let cells = || text.split_inclusive(SEPARATORS);
    cells().find_map(formula_in)?;
    Some(cells().map(|cell| formula_in(cell).unwrap_or(cell)).collect())
}
