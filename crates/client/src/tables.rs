//! The rows and cells of tables. One whose columns have types can go to any [`Sheet`].

use std::io::{self, Write};

use crate::text::inert;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Text,
    Whole,
    Number,
    Flag,
}

#[derive(Clone, Copy)]
pub enum Cell<'a> {
    Empty,
    /// Somebody else wrote it.
    Text(&'a str),
    /// A text of ours, which needs no guard.
    Plain(&'a str),
    Whole(i64),
    Number(f64),
    /// A number that is shown with so many decimals.
    Rounded(f64, usize),
    Flag(bool),
}

pub type Column = (&'static str, Kind);

/// Where a table goes.
pub trait Sheet {
    fn begin(&mut self, columns: &[Column]) -> io::Result<()>;
    /// There is a cell for each column, which is empty or of its kind.
    fn row(&mut self, cells: &[Cell]) -> io::Result<()>;
    /// Whether it wants even the columns that this run has no use for, so that all runs' tables fit together.
    fn has_fixed_columns(&self) -> bool {
        true
    }
}

/// Tab-separated text.
pub struct TsvSheet<'a> {
    out: &'a mut dyn Write,
    line: Vec<u8>,
}

impl<'a> TsvSheet<'a> {
    pub fn new(out: &'a mut dyn Write) -> Self {
        TsvSheet { out, line: Vec::new() }
    }
}

impl Sheet for TsvSheet<'_> {
    fn begin(&mut self, columns: &[Column]) -> io::Result<()> {
        writeln!(self.out, "{}", Vec::from_iter(columns.iter().map(|it| it.0)).join("\t"))
    }

    fn row(&mut self, cells: &[Cell]) -> io::Result<()> {
        let line = &mut self.line;
        line.clear();
        for each in cells {
            match *each {
                Cell::Empty => {}
                Cell::Text(text) => line.extend(cell(text).as_bytes()),
                Cell::Plain(text) => line.extend(text.as_bytes()),
                Cell::Whole(number) => write!(line, "{number}")?,
                Cell::Number(number) => write!(line, "{number}")?,
                Cell::Rounded(number, decimals) => write!(line, "{number:.decimals$}")?,
                Cell::Flag(flag) => write!(line, "{flag}")?,
            }
            line.push(b'\t');
        }
        line.pop();
        line.push(b'\n');
        self.out.write_all(line)
    }

    fn has_fixed_columns(&self) -> bool {
        false
    }
}

/// How a column gets its [`Cell`] from a row. An empty text and NaN leave the cell empty.
pub enum Fill<'a, Row> {
    Text(&'a dyn Fn(&Row) -> String),
    Plain(&'a dyn Fn(&Row) -> String),
    Whole(&'a dyn Fn(&Row) -> i64),
    Number(&'a dyn Fn(&Row) -> f64),
    Rounded(usize, &'a dyn Fn(&Row) -> f64),
    Flag(&'a dyn Fn(&Row) -> bool),
}

impl<Row> Fill<'_, Row> {
    fn kind(&self) -> Kind {
        match self {
            Fill::Text(_) | Fill::Plain(_) => Kind::Text,
            Fill::Whole(_) => Kind::Whole,
            Fill::Number(_) | Fill::Rounded(..) => Kind::Number,
            Fill::Flag(_) => Kind::Flag,
        }
    }

    /// The cell's text, if it has one, is kept in `text`.
    fn cell_of<'a>(&self, row: &Row, text: &'a mut String) -> Cell<'a> {
        if let Fill::Text(of) | Fill::Plain(of) = self {
            *text = of(row);
        }
        let cell = match self {
            Fill::Text(_) => Cell::Text(text),
            Fill::Plain(_) => Cell::Plain(text),
            Fill::Whole(of) => Cell::Whole(of(row)),
            Fill::Number(of) => Cell::Number(of(row)),
            Fill::Rounded(decimals, of) => Cell::Rounded(of(row), *decimals),
            Fill::Flag(of) => Cell::Flag(of(row)),
        };
        match cell {
            Cell::Text("") | Cell::Plain("") => Cell::Empty,
            Cell::Number(number) | Cell::Rounded(number, _) if number.is_nan() => Cell::Empty,
            _ => cell,
        }
    }
}

pub type TypedColumn<'a, Row> = (&'static str, Fill<'a, Row>);

/// Writes the whole table. A sheet without [fixed columns](Sheet::has_fixed_columns) lacks the `idle` ones.
pub fn fill<Row>(
    sheet: &mut dyn Sheet,
    (columns, idle): (&[TypedColumn<Row>], &[&str]),
    rows: impl IntoIterator<Item = Row>,
) -> io::Result<()> {
    let is_wanted = |it: &&TypedColumn<Row>| sheet.has_fixed_columns() || !idle.contains(&it.0);
    let columns = Vec::from_iter(columns.iter().filter(is_wanted));
    sheet.begin(&Vec::from_iter(columns.iter().map(|(name, fill)| (*name, fill.kind()))))?;
    let mut texts = vec![String::new(); columns.len()];
    rows.into_iter().try_for_each(|row| {
        let cells = columns.iter().zip(&mut texts).map(|(it, text)| it.1.cell_of(&row, text));
        sheet.row(&Vec::from_iter(cells))
    })
}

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
