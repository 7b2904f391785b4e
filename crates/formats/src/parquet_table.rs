//! A Parquet table as the text that its writer would have saved as TSV, so that the readers of tables
//! serve for both. Its row N is line N + 1.
//!
//! The decoder trusts a file's sizes, and may panic at a damaged one. So no node ever runs it.

use std::fmt::Write as _;
use std::io::{self, Cursor, Read};

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::record::reader::RowIter;
use parquet::schema::types::{Type, TypePtr};

use crate::expansion::Expansion;
use crate::format::heads_transitions;
use crate::lines::Lines;
use crate::problem::{Fault, FileError};
use crate::sheet::{Header, fold};
use crate::transitions;

pub(crate) fn as_text(lines: Lines<'_>, file: &str) -> Result<Lines<'static>, FileError> {
    let failure = |fault| FileError::unreadable(file, fault);
    let of_io = |error| failure(Fault::from_io(&error));
    // Its index is at its end, so it needs a file that can seek. This one has no name.
    let (expansion, mut copy) = (lines.expansion.clone(), tempfile::tempfile().map_err(of_io)?);
    io::copy(&mut lines.into_input(), &mut copy).map_err(of_io)?;
    let reader = SerializedFileReader::new(copy).map_err(|error| failure(damaged(error)))?;
    let schema = reader.metadata().file_metadata().schema();
    let mut columns = schema.get_fields().to_vec();
    // A library has millions of rows, and most of its columns are not read.
    if heads_transitions(&Header::of(header_of(&columns).as_bytes(), b'\t')) {
        columns.retain(|it| transitions::reads_column(&fold(it.name())));
    }
    let header = header_of(&columns);
    let wanted = Type::group_type_builder(schema.name()).with_fields(columns).build();
    let rows = wanted.and_then(|it| RowIter::from_file_into(Box::new(reader)).project(Some(it)));
    let rows = rows.map_err(|error| failure(damaged(error)))?;
    Lines::open(Text { rows, line: Cursor::new(header), bytes: 0, expansion }, file)
}

fn header_of(columns: &[TypePtr]) -> String {
    line_of(Vec::from_iter(columns.iter().map(|it| Field::Str(it.name().to_owned()))).iter())
}

fn damaged(error: parquet::errors::ParquetError) -> Fault {
    Fault::Io(format!(
        "the Parquet file is cut off or damaged, or is not packed with Snappy, zstd or gzip ({error})"
    ))
}

struct Text {
    rows: RowIter<'static>,
    line: Cursor<String>,
    bytes: u64,
    expansion: Expansion,
}

impl Read for Text {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.line.position() == self.line.get_ref().len() as u64 {
            let Some(row) = self.rows.next() else { return Ok(0) };
            let row = row.map_err(|error| io::Error::other(damaged(error)))?;
            let line = line_of(row.get_column_iter().map(|(_, field)| field));
            self.bytes += line.len() as u64;
            self.expansion.check("the Parquet table", self.bytes).map_err(io::Error::other)?;
            self.line = Cursor::new(line);
        }
        self.line.read(buffer)
    }
}

fn line_of<'a>(fields: impl Iterator<Item = &'a Field>) -> String {
    let mut line = String::new();
    for field in fields {
        write_cell(&mut line, field);
        line.push('\t');
    }
    line.pop();
    line + "\n"
}

fn write_cell(out: &mut String, field: &Field) {
    // No value that is read has one of these, and each would change the table's shape.
    let as_text = |letter: char| if letter.is_control() || letter == '"' { ' ' } else { letter };
    match field {
        Field::Null => {}
        Field::Str(text) => out.extend(text.chars().map(as_text)),
        Field::Bytes(bytes) => {
            out.extend(String::from_utf8_lossy(bytes.data()).chars().map(as_text))
        }
        // The shortest digits, so that a q-value of 0.01 in 32 bits is not a little more or less.
        Field::Float(number) => out.push_str(ryu::Buffer::new().format(*number)),
        Field::Double(number) => out.push_str(ryu::Buffer::new().format(*number)),
        Field::ListInternal(list) => {
            for (element, place) in list.elements().iter().zip(0..) {
                out.extend((place > 0).then_some(';'));
                write_cell(out, element);
            }
        }
        Field::Group(_) | Field::MapInternal(_) => {
            out.extend(field.to_string().chars().map(as_text))
        }
        other => write!(out, "{other}").expect("a string takes anything"),
    }
}
