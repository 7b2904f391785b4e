//! A list of people or of labs, as an administrator saves it from a spreadsheet. Every cell is text.

use std::io::Read;

use crate::FileError;
use crate::problem::{Fault, Finding};
use crate::sheet::{Header, Opened, Sheet, saved_by_hand};

/// What a kind of list calls its columns. All titles are folded, and blanks part them.
#[derive(Clone, Copy)]
pub(crate) struct Columns<const N: usize> {
    /// For each column, the best title first. The first column has the names.
    pub titles: [&'static str; N],
    /// The titles of a column that gives the names if none is called so.
    pub name_otherwise: &'static str,
    /// The columns after so many count as unread.
    pub used: usize,
    /// Titles that mark a header wherever they stand.
    pub never_values: &'static [&'static str],
    pub if_nameless: &'static str,
}

pub(crate) struct List<const N: usize> {
    /// Each row's line and cells. Those that it lacks are empty.
    pub rows: Vec<(u64, [String; N])>,
    pub unread_columns: Vec<String>,
}

impl<const N: usize> Columns<N> {
    /// Refuses more than `most` rows.
    pub fn read(
        self,
        input: impl Read + Send,
        file: &str,
        most: usize,
    ) -> Result<List<N>, FileError> {
        let unreadable = |reason: String| FileError::Unreadable { file: file.to_owned(), reason };
        let faulty = |mut finding: Finding| {
            // A last row that was typed by hand may be short.
            if matches!(finding.fault, Fault::CutOff) {
                finding.fault = Fault::EndMayBeCut;
            }
            finding.in_sheet(file)
        };
        let name_in =
            |header: &Header| header.column(self.titles[0]).or(header.column(self.name_otherwise));
        // A wrong delimiter leaves one cell, which is a name only if there is one column.
        let is_header = |header: &Header| {
            name_in(header).is_some_and(|it| !header.written[it].contains([',', ';']))
        };
        let opened = Sheet::open(saved_by_hand(input, file)?, is_header, |_| false);
        let Opened::Sheet(mut sheet) = opened.map_err(faulty)? else {
            return Err(unreadable(self.if_nameless.into()));
        };
        // Spreadsheets and editors often leave out the last line break.
        sheet.is_whole = |_| true;
        // R quotes its headers. Anybody else's first cell may be a staff number.
        if !sheet.is_quoted {
            sheet.deny_row_names();
        }
        let name = name_in(&sheet.header);
        let mut columns = self.titles.map(|titles| sheet.header.column(titles));
        columns[0] = name;
        let is_unread = |(place, title): &(usize, &String)| {
            !title.is_empty() && !columns[..self.used].contains(&Some(*place))
        };
        let unread = sheet.header.written.iter().enumerate().filter(is_unread);
        let unread_columns = unread.map(|(_, title)| title.clone()).collect();
        let own = sheet.header.folded.clone();
        sheet.heads_another = Box::new(move |line| {
            let as_name = name.and_then(|at| line.folded.get(at)).filter(|it| !it.is_empty());
            self.heads_another(line, name == Some(0) || as_name.is_none_or(|it| own.contains(it)))
        });
        let mut rows = Vec::new();
        while let Some(row) = sheet.next().map_err(faulty)? {
            if row.is_named() && row.is_short() {
                return Err(faulty(Finding::between_entries(Fault::OtherColumns, Some(row.line))));
            }
            if rows.len() == most {
                return Err(unreadable(format!("it has more than {most} rows; split it")));
            }
            let cells = columns.map(|at| row.text(at).unwrap_or_default().trim().to_owned());
            rows.push((row.line, cells));
        }
        Ok(List { rows, unread_columns })
    }

    /// Some titles alone may be values, as in a group or a position called `researcher`. Those count
    /// only in the first cell, if `first_tells`. No header has an address.
    fn heads_another(&self, line: &Header, first_tells: bool) -> bool {
        let titles = self.titles.map(|names| line.column(names));
        let has_titles = titles.iter().flatten().count() > 1
            || first_tells && titles[0] == Some(0)
            || self.never_values.iter().any(|names| line.column(names).is_some());
        has_titles && !line.written.iter().any(|cell| cell.contains('@') && !cell.contains(' '))
    }
}
