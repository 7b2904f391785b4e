//! A table as a program, a spreadsheet or R saves it: with tabs, commas or semicolons.

use std::borrow::Cow;
use std::io::{self, BufRead, Cursor, Read};

use csv::{ByteRecord, ReaderBuilder};

use crate::lines::{BYTE_ORDER_MARK, Lines};
use crate::problem::{Fault, Finding};
use crate::readers::Readers;
use crate::text::excerpt;
use crate::transcoding::decode;

/// Room for a title and remarks.
const MAX_LINES_ABOVE_HEADER: usize = 100;
const MAX_ROW_BYTES: usize = 8 << 20;
/// Each takes up to 50 bytes, even if it is empty. A spreadsheet has 16,384.
const MAX_CELLS: usize = 100_000;
const MAX_ROUGH_CELLS: usize = 1000;
const DELIMITERS: [u8; 3] = *b"\t,;";
const BLANKS: [&str; 7] = ["", "null", "NULL", "NA", "nan", "NaN", "#N/A"];

/// `Q-Value`, `q_value` and `QValue` are one name. R writes `X.SpecFile` for `#SpecFile`.
pub(crate) fn fold(name: &str) -> String {
    let letters = name.strip_prefix("X.").unwrap_or(name).chars().filter(|it| it.is_alphanumeric());
    letters.map(|letter| letter.to_ascii_lowercase()).collect()
}

/// The names of a table's columns.
pub(crate) struct Header {
    pub written: Vec<String>,
    pub folded: Vec<String>,
}

impl Header {
    pub fn of(line: &[u8], delimiter: u8) -> Self {
        let end = memchr::memchr_iter(delimiter, line).nth(MAX_CELLS).unwrap_or(line.len());
        let cells = builder(delimiter).from_reader(&line[..end]).into_byte_records().next();
        Self::of_cells(&cells.and_then(Result::ok).unwrap_or_default())
    }

    /// Whatever its delimiter, and with no regard for quotes. That is enough to know a header by.
    pub fn roughly(line: &[u8]) -> Self {
        Self::of_cells(
            &line.split(|byte| DELIMITERS.contains(byte)).take(MAX_ROUGH_CELLS).collect(),
        )
    }

    fn of_cells(cells: &ByteRecord) -> Self {
        let written = Vec::from_iter(cells.iter().map(|cell| decode(cell).trim().to_owned()));
        Self { folded: written.iter().map(|name| fold(name)).collect(), written }
    }

    /// Without the empty ones that a spreadsheet adds at the end.
    fn names(&self) -> &[String] {
        &self.folded[..self.folded.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1)]
    }

    /// The column of the first of these folded names that the table has. Blanks part the names.
    pub fn column(&self, names: &str) -> Option<usize> {
        let column = |wanted| self.folded.iter().position(|name| name == wanted);
        names.split_whitespace().find_map(column)
    }
}

pub(crate) enum Opened<'a> {
    Sheet(Box<Sheet<'a>>),
    /// With the line near the top that has the most cells, for a message to quote.
    NoHeader(String),
}

type HeaderTest = Box<dyn Fn(&Header) -> bool + Send>;

/// The rows below a header.
pub(crate) struct Sheet<'a> {
    pub header: Header,
    /// The line just above the header, or nothing.
    pub title: String,
    reader: csv::Reader<Feed<'a>>,
    record: ByteRecord,
    delimiter: u8,
    /// The header begins with a quote, so its writer knows how to quote.
    pub is_quoted: bool,
    /// R gives each row a first cell that the header does not name. The first row tells.
    has_row_names: Option<bool>,
    /// Whether the last cell of a file without a last line break can be trusted.
    pub is_whole: fn(&[u8]) -> bool,
    /// A row with tabs may have cells past the header's last.
    pub may_overflow: bool,
    pub readers: Readers,
    pub heads_another: HeaderTest,
    /// The header's columns, up to the last that has a name.
    named: usize,
    /// Where the last row had a number, which a header has not. It spares most rows a closer look.
    number_at: Option<usize>,
}

impl<'a> Sheet<'a> {
    /// The header is the first line that `is_header` knows, and its delimiter is the table's.
    /// `heads_another` knows the header of any table of this kind that may have been joined to it.
    pub fn open(
        mut lines: Lines<'a>,
        mut is_header: impl FnMut(&Header) -> bool,
        heads_another: impl Fn(&Header) -> bool + Send + 'static,
    ) -> Result<Opened<'a>, Finding> {
        let (mut title, mut widest) = (String::new(), (0, String::new()));
        for _ in 0..MAX_LINES_ABOVE_HEADER {
            let Some(line) = lines.next()? else { break };
            let text = line.untrimmed.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line.untrimmed);
            for delimiter in DELIMITERS {
                let header = Header::of(text, delimiter);
                if is_header(&header) {
                    let stop = |fault| Finding::between_entries(fault, Some(line.number));
                    add_cells(0, text, delimiter).map_err(stop)?;
                    // Percolator's list of proteins runs on past the last column.
                    let last = header.folded.last();
                    let runs_on = last.is_some_and(|it| it.starts_with("protein"));
                    let is_quoted = text.starts_with(b"\"");
                    let has_row_names = (runs_on && !is_quoted).then_some(false);
                    let feed = Feed {
                        lines,
                        line: Cursor::default(),
                        delimiter,
                        row_bytes: 0,
                        row_cells: 0,
                        is_cut: false,
                        bare_width: None,
                    };
                    let (reader, record) =
                        (builder(delimiter).from_reader(feed), ByteRecord::new());
                    let sheet = Self {
                        named: header.names().len(),
                        header,
                        title,
                        reader,
                        record,
                        delimiter,
                        is_quoted,
                        has_row_names,
                        is_whole: |_| false,
                        may_overflow: false,
                        readers: Readers::Current,
                        heads_another: Box::new(heads_another),
                        number_at: None,
                    };
                    return Ok(Opened::Sheet(Box::new(sheet)));
                }
                let width = header.folded.iter().filter(|name| !name.is_empty()).count();
                if width > widest.0 {
                    widest = (width, excerpt(line.text));
                }
            }
            title = decode(text).into_owned();
        }
        Ok(Opened::NoHeader(widest.1))
    }

    /// Search engines write tabs without quoting, so a cell of theirs may begin with a lone quote.
    pub fn allow_stray_quotes(&mut self) {
        let is_bare = self.delimiter == b'\t' && !self.is_quoted;
        self.reader.get_mut().bare_width = is_bare.then_some(self.header.folded.len());
    }

    pub fn deny_row_names(&mut self) {
        self.has_row_names = Some(false);
    }

    /// The next row that is neither empty nor the header again, as in tables that were joined.
    /// Any other header is fatal, since the rows below it would be read by the wrong columns.
    pub fn next(&mut self) -> Result<Option<Row<'_>>, Finding> {
        loop {
            let feed = self.reader.get_mut();
            (feed.row_bytes, feed.row_cells) = (0, 0);
            let outcome = self.reader.read_byte_record(&mut self.record);
            let line = self.reader.get_ref().lines.number();
            let stop = |fault| Finding::between_entries(fault, Some(line));
            match outcome.map_err(csv::Error::into_kind) {
                Ok(true) => {}
                Ok(false) => return Ok(None),
                Err(csv::ErrorKind::Io(error)) => return Err(stop(Fault::from_io(&error))),
                Err(other) => return Err(stop(Fault::Io(format!("{other:?}")))),
            }
            let is_empty = self.record.iter().all(|cell| cell.trim_ascii().is_empty());
            if !is_empty && !self.repeats_header().map_err(stop)? {
                let first = self.check_shape().map_err(stop)?;
                return Ok(Some(Row { header: &self.header, record: &self.record, first, line }));
            }
        }
    }

    fn repeats_header(&mut self) -> Result<bool, Fault> {
        let record = &self.record;
        if self.readers == Readers::Of030 {
            let mut pairs = record.iter().map(<[u8]>::trim_ascii).zip(&self.header.written);
            return Ok(pairs.all(|(cell, name)| {
                cell.strip_prefix(BYTE_ORDER_MARK).unwrap_or(cell) == name.as_bytes()
            }));
        }
        let is_number = |cell: &[u8]| {
            cell.first().is_some_and(u8::is_ascii_digit)
                && cell.iter().all(|byte| b"0123456789.,eE+-".contains(byte))
        };
        // Where a file lacks its last line break, the next one's header goes on in its last row.
        if record.len() <= self.header.folded.len() + usize::from(self.has_row_names == Some(true))
            && self.number_at.and_then(|place| record.get(place)).is_some_and(is_number)
        {
            return Ok(false);
        }
        self.number_at = record.iter().position(is_number);
        let line = Header::of_cells(record);
        if line.names() == &self.header.folded[..self.named] {
            return Ok(true);
        }
        let is_parted_otherwise = || (self.heads_another)(&Header::roughly(&record[0]));
        // That header's first name is lost in the row's last cell, so its next few must tell.
        let beyond = line.names().get(self.header.folded.len()..).unwrap_or_default();
        let titles = &self.header.folded;
        let is_title = |name: &String| !name.is_empty() && titles.contains(name);
        let goes_on = self.has_row_names != Some(true) && beyond.iter().take(3).any(is_title);
        if goes_on
            || (self.heads_another)(&line)
            || line.names().len() == 1 && is_parted_otherwise()
        {
            return Err(Fault::OtherColumns);
        }
        Ok(false)
    }

    /// Gives the place of the cell that lies under the header's first.
    fn check_shape(&mut self) -> Result<usize, Fault> {
        let (width, record) = (self.header.folded.len(), &self.record);
        // A q-value of 0.85 that is cut to 0 would pass, and so would a decoy that has lost its mark.
        if self.reader.get_ref().is_cut && !record.get(width - 1).is_some_and(self.is_whole) {
            return Err(if record.len() < width { Fault::CutOff } else { Fault::EndMayBeCut });
        }
        let delimiters = |cell| memchr::memchr_iter(self.delimiter, cell).count();
        if record.iter().any(|cell| cell.contains(&b'\n') && delimiters(cell) + 1 >= width) {
            return Err(Fault::Io(UNCLOSED_QUOTE.into()));
        }
        let has_more = |from| record.iter().skip(from).any(|cell| !cell.trim_ascii().is_empty());
        let first = usize::from(*self.has_row_names.get_or_insert_with(|| {
            record.len() == width + 1 && has_more(width) && record[0].iter().all(u8::is_ascii_digit)
        }));
        if self.delimiter != b'\t' && has_more(first + width) {
            return Err(Fault::Io(format!(
                "the row has more cells than the header; put quotes around a cell that holds \"{}\"",
                char::from(self.delimiter)
            )));
        }
        if !self.may_overflow && has_more(first + width) {
            return Err(Fault::OtherColumns);
        }
        Ok(first)
    }
}

/// Opens a table that people save from a spreadsheet, which also offers forms that are no plain text.
pub(crate) fn saved_by_hand<'a>(
    input: impl Read + Send + 'a,
    file: &str,
) -> Result<Lines<'a>, crate::FileError> {
    let mut lines = Lines::open(input, file)?;
    let kind = match lines.peek() {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "in UTF-16",
        [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => "a workbook",
        _ => return Ok(lines),
    };
    let reason = format!("it is {kind}; save it as \"CSV UTF-8\"");
    Err(crate::FileError::Unreadable { file: file.to_owned(), reason })
}

impl Finding {
    /// For a table that is read as a whole or not at all.
    pub(crate) fn in_sheet(self, file: &str) -> crate::FileError {
        let place = self.line.map_or(file.to_owned(), |line| format!("{file}, line {line}"));
        crate::FileError::unreadable(&place, self.fault)
    }
}

const UNCLOSED_QUOTE: &str = "a cell above this line begins with a quote that is not closed";

fn builder(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder
}

/// The most cells that a row can have once this line is added to the `earlier` ones.
fn add_cells(earlier: usize, line: &[u8], delimiter: u8) -> Result<usize, Fault> {
    match earlier + memchr::memchr_iter(delimiter, line).count() + 1 {
        cells @ ..=MAX_CELLS => Ok(cells),
        _ if earlier > 0 => Err(Fault::Io(UNCLOSED_QUOTE.into())),
        _ => Err(Fault::Excess(format!("there is a row of over {MAX_CELLS} cells"))),
    }
}

/// Hands over one line at a time, so that a row's line is known and its length bounded.
struct Feed<'a> {
    lines: Lines<'a>,
    line: Cursor<Vec<u8>>,
    delimiter: u8,
    row_bytes: usize,
    row_cells: usize,
    is_cut: bool,
    /// The header's, if a line that is as wide is a whole row whatever its quotes.
    bare_width: Option<usize>,
}

/// Quotes each cell that opens a quote and does not close it, if the line is a whole row as it is.
fn with_stray_quotes_as_text(line: &[u8], width: usize) -> Option<Vec<u8>> {
    memchr::memchr(b'"', line)?;
    let is_odd = |text: &[u8]| memchr::memchr_iter(b'"', text).count() % 2 == 1;
    let cells = Vec::from_iter(line.split(|&byte| byte == b'\t'));
    let as_text = |cell: &&[u8]| match cell.starts_with(b"\"") && is_odd(cell) {
        true => {
            let parts = Vec::from_iter(cell.split(|&byte| byte == b'"'));
            [b"\"", &parts.join(&b"\"\""[..])[..], b"\""].concat()
        }
        false => cell.to_vec(),
    };
    // In a wider line, a pair of quotes may hold tabs.
    let is_whole = cells.len() == width || cells.len() > width && is_odd(line);
    is_whole.then(|| Vec::from_iter(cells.iter().map(as_text)).join(&b'\t'))
}

impl Read for Feed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.line.fill_buf()?.is_empty() {
            let line = self.lines.next().map_err(|stop| io::Error::other(stop.fault))?;
            let Some(line) = line else { return Ok(0) };
            self.row_cells = add_cells(self.row_cells, line.untrimmed, self.delimiter)
                .map_err(io::Error::other)?;
            let width = self.bare_width.filter(|_| self.row_bytes == 0);
            let mended = width.and_then(|width| with_stray_quotes_as_text(line.untrimmed, width));
            self.row_bytes += line.untrimmed.len();
            if self.row_bytes > MAX_ROW_BYTES {
                return Err(io::Error::other(Fault::Io(UNCLOSED_QUOTE.into())));
            }
            self.is_cut = !line.terminated;
            self.line = Cursor::new([mended.as_deref().unwrap_or(line.untrimmed), b"\n"].concat());
        }
        self.line.read(buffer)
    }
}

/// Each method takes the column as [`Header::column`] gives it, and a missing one is blank.
pub(crate) struct Row<'a> {
    header: &'a Header,
    record: &'a ByteRecord,
    first: usize,
    pub line: u64,
}

impl<'a> Row<'a> {
    /// Whether its first cell is taken for R's row name.
    pub fn is_named(&self) -> bool {
        self.first > 0
    }

    pub fn is_short(&self) -> bool {
        self.record.len() < self.first + self.header.folded.len()
    }

    /// Even if it stands for a blank.
    pub fn written(&self, column: usize) -> Option<&'a [u8]> {
        Some(self.record.get(self.first + column)?.trim_ascii())
    }

    /// `None` for a blank cell, which R writes as `NA`.
    pub fn bytes(&self, column: Option<usize>) -> Option<&'a [u8]> {
        let cell = self.written(column?)?;
        BLANKS.iter().all(|blank| blank.as_bytes() != cell).then_some(cell)
    }

    pub fn text(&self, column: Option<usize>) -> Option<Cow<'a, str>> {
        self.bytes(column).map(decode)
    }

    /// What the header calls a column.
    pub fn title(&self, column: usize) -> &'a str {
        &self.header.written[column]
    }

    /// The cells past the header's last.
    pub fn overflow(&self) -> impl Iterator<Item = Cow<'a, str>> {
        self.record.iter().skip(self.first + self.header.folded.len()).map(decode)
    }

    /// It may have a decimal comma.
    pub fn number(&self, column: Option<usize>) -> Result<Option<f64>, String> {
        let Some(text) = self.text(column) else { return Ok(None) };
        let number = text.parse().or_else(|_| text.replacen(',', ".", 1).parse());
        number.map(Some).map_err(|_| self.complaint(column, "is not a number"))
    }

    /// Names a cell's value and its column, and says what is wrong.
    pub fn complaint(&self, column: Option<usize>, what: &str) -> String {
        let name = column.and_then(|it| self.header.written.get(it)).map_or("", String::as_str);
        let value = excerpt(self.text(column).unwrap_or_default().as_bytes());
        format!("\"{value}\" in the column \"{}\" {what}", excerpt(name))
    }
}
