//! A table as Parquet. A column's type does not depend on its cells, so
//! the files of several runs can be read together.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::sync::Arc;

use parquet::basic::Compression;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DoubleType, Int64Type};
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::{Layout, Run, rectangle};
use crate::AnsweredBatch;
use crate::tables::{self, Cell, Kind, Sheet};

/// So many rows wait in memory, and then become one row group.
const GROUP_ROWS: usize = 1 << 16;
/// Under this key, the file's metadata has the run's summary as JSON.
const SUMMARY_KEY: &str = "spectramesh";
const NOT_BEGUN: &str = "a sheet begins with its columns";

pub struct Parquet {
    /// `None` until the columns are known.
    writer: Option<SerializedFileWriter<File>>,
    /// The temporary file that the writer fills.
    file: File,
    columns: Vec<Column>,
}

struct Column {
    /// For each row: 1 if it has a value, and else 0.
    levels: Vec<i16>,
    values: Values,
}

enum Values {
    Texts(Vec<ByteArray>),
    Wholes(Vec<i64>),
    Numbers(Vec<f64>),
    Flags(Vec<bool>),
}

impl Column {
    fn of(kind: Kind) -> Column {
        let values = match kind {
            Kind::Text => Values::Texts(Vec::new()),
            Kind::Whole => Values::Wholes(Vec::new()),
            Kind::Number => Values::Numbers(Vec::new()),
            Kind::Flag => Values::Flags(Vec::new()),
        };
        Column { levels: Vec::new(), values }
    }

    fn push(&mut self, cell: Cell) {
        self.levels.push(i16::from(!matches!(cell, Cell::Empty)));
        match (cell, &mut self.values) {
            (Cell::Empty, _) => {}
            (Cell::Text(text) | Cell::Plain(text), Values::Texts(all)) => {
                // Most rows repeat the row above, and can share its bytes.
                let above = all.last().filter(|above| above.data() == text.as_bytes()).cloned();
                all.push(above.unwrap_or_else(|| text.into()));
            }
            (Cell::Whole(number), Values::Wholes(all)) => all.push(number),
            (Cell::Number(number) | Cell::Rounded(number, _), Values::Numbers(all)) => {
                all.push(number)
            }
            (Cell::Flag(flag), Values::Flags(all)) => all.push(flag),
            _ => unreachable!("a cell is of its column's kind"),
        }
    }
}

impl Parquet {
    pub fn new() -> io::Result<Parquet> {
        Ok(Parquet { writer: None, file: tempfile::tempfile()?, columns: Vec::new() })
    }

    /// `summary` has the coverage, and goes into the file's metadata.
    pub fn finish(&mut self, summary: &serde_json::Value, out: &mut dyn Write) -> io::Result<()> {
        self.write_group()?;
        let writer = self.writer.as_mut().expect(NOT_BEGUN);
        writer
            .append_key_value_metadata(KeyValue::new(SUMMARY_KEY.to_owned(), summary.to_string()));
        writer.finish()?;
        self.file.rewind()?;
        io::copy(&mut self.file, out).map(drop)
    }

    fn write_group(&mut self) -> parquet::errors::Result<()> {
        let mut group = self.writer.as_mut().expect(NOT_BEGUN).next_row_group()?;
        for Column { levels, values } in &mut self.columns {
            let mut column = group.next_column()?.expect("the schema has each column");
            let levels = std::mem::take(levels);
            match values {
                Values::Texts(all) => column.typed::<ByteArrayType>().write_batch(
                    all.drain(..).as_slice(),
                    Some(&levels),
                    None,
                ),
                Values::Wholes(all) => column.typed::<Int64Type>().write_batch(
                    all.drain(..).as_slice(),
                    Some(&levels),
                    None,
                ),
                Values::Numbers(all) => column.typed::<DoubleType>().write_batch(
                    all.drain(..).as_slice(),
                    Some(&levels),
                    None,
                ),
                Values::Flags(all) => column.typed::<BoolType>().write_batch(
                    all.drain(..).as_slice(),
                    Some(&levels),
                    None,
                ),
            }?;
            column.close()?;
        }
        group.close().map(drop)
    }
}

impl Sheet for Parquet {
    fn begin(&mut self, columns: &[tables::Column]) -> io::Result<()> {
        let fields = columns.iter().map(|(name, kind)| match kind {
            Kind::Text => format!("optional binary {name} (STRING);"),
            Kind::Whole => format!("optional int64 {name};"),
            Kind::Number => format!("optional double {name};"),
            Kind::Flag => format!("optional boolean {name};"),
        });
        let schema =
            parse_message_type(&format!("message row {{ {} }}", String::from_iter(fields)))?;
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let file = self.file.try_clone()?;
        self.writer =
            Some(SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties))?);
        self.columns = columns.iter().map(|it| Column::of(it.1)).collect();
        Ok(())
    }

    fn row(&mut self, cells: &[Cell]) -> io::Result<()> {
        if self.columns[0].levels.len() == GROUP_ROWS {
            self.write_group()?;
        }
        self.columns.iter_mut().zip(cells).for_each(|(column, cell)| column.push(*cell));
        Ok(())
    }
}

impl Layout for Parquet {
    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, _: &mut dyn Write) -> io::Result<()> {
        rectangle::rows(run, batch, |cells| self.row(cells))
    }

    fn tail(&mut self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        self.finish(&run.to_json(), out)
    }
}

/// Whether this is a file that [`Parquet`] has written.
pub fn is_ours(file: File) -> bool {
    ParquetMetaDataReader::new().parse_and_finish(&file).is_ok_and(|found| {
        let pairs = found.file_metadata().key_value_metadata();
        pairs.is_some_and(|pairs| pairs.iter().any(|it| it.key == SUMMARY_KEY))
    })
}
