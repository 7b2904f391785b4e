//! The rows and cells of tab-separated tables.

use std::io::{self, Write};

use crate::text::inert;

/// A column's name, and how to fill its cell.
pub type TableColumn<'a, Row> = (&'a str, &'a dyn Fn(&Row) -> String);

/// Each line starts with its prefix, as mzTab's do.
pub fn table<Row>(
    out: &mut dyn Write,
    [head_prefix, row_prefix]: [&str; 2],
    columns: &[TableColumn<Row>],
    rows: impl IntoIterator<Item = Row>,
) -> io::Result<()> {
    writeln!(out, "{head_prefix}{}", Vec::from_iter(columns.iter().map(|each| each.0)).join("\t"))?;
    for row in rows {
        let cells: Vec<_> = columns.iter().map(|(_, fill)| fill(&row)).collect();
        writeln!(out, "{row_prefix}{}", cells.join("\t"))?;
    }
    Ok(())
}

/// Any text, which stays text in a spreadsheet. Readers take a quote at the start of a cell, and
/// only there, as quoting.
pub fn cell(text: &str) -> String {
    let text = inert(text);
    if text.starts_with('"') { format!("\"{}\"", text.replace('"', "\"\"")) } else { text.into() }
}
