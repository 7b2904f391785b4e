//! The [rectangle] as Parquet. A column's type does not depend on its cells, so
//! the files of several runs can be read together.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::sync::Arc;

use api::SearchRequest;
use parquet::basic::Compression;
use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, Int64Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::rectangle::{self, Cell, Kind};
use super::{Layout, Run};
use crate::AnsweredBatch;

/// So many rows wait in memory, and then become one row group.
const GROUP_ROWS: usize = 1 << 16;
/// Under this key, the file's metadata has the run's summary as JSON.
const SUMMARY_KEY: &str = "spectramesh";

pub struct Parquet {
    writer: SerializedFileWriter<File>,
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
}

impl Column {
    fn of(kind: Kind) -> Column {
        let values = match kind {
            Kind::Text => Values::Texts(Vec::new()),
            Kind::Whole => Values::Wholes(Vec::new()),
            Kind::Number => Values::Numbers(Vec::new()),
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
            _ => unreachable!("a cell is of its column's kind"),
        }
    }
}

impl Parquet {
    pub fn new(options: &SearchRequest) -> io::Result<Parquet> {
        let columns = rectangle::columns(options);
        let fields = columns.iter().map(|(name, kind)| match kind {
            Kind::Text => format!("optional binary {name} (STRING);"),
            Kind::Whole => format!("optional int64 {name};"),
            Kind::Number => format!("optional double {name};"),
        });
        let schema =
            parse_message_type(&format!("message row {{ {} }}", String::from_iter(fields)))?;
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let file = tempfile::tempfile()?;
        let writer =
            SerializedFileWriter::new(file.try_clone()?, Arc::new(schema), Arc::new(properties))?;
        Ok(Parquet { writer, file, columns: columns.iter().map(|it| Column::of(it.1)).collect() })
    }

    fn write_group(&mut self) -> parquet::errors::Result<()> {
        let mut group = self.writer.next_row_group()?;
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
            }?;
            column.close()?;
        }
        group.close().map(drop)
    }
}

impl Layout for Parquet {
    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, _: &mut dyn Write) -> io::Result<()> {
        rectangle::rows(run, batch, |cells| {
            if self.columns[0].levels.len() == GROUP_ROWS {
                self.write_group()?;
            }
            self.columns.iter_mut().zip(cells).for_each(|(column, cell)| column.push(*cell));
            Ok(())
        })
    }

    fn tail(&mut self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        self.write_group()?;
        let summary = KeyValue::new(SUMMARY_KEY.to_owned(), run.to_json().to_string());
        self.writer.append_key_value_metadata(summary);
        self.writer.finish()?;
        self.file.rewind()?;
        io::copy(&mut self.file, out).map(drop)
    }
}
