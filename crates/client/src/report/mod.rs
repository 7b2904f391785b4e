//! A run's results as a table, TSV, Parquet, JSON or mzTab. Every format carries the coverage.
//!
//! The coverage is known only at the end and belongs at the top, so results wait in a temporary
//! file. That also keeps memory flat, and a failed run never leaves half a report.

mod json;
pub(crate) mod mztab;
pub(crate) mod parquet_file;
mod rectangle;
mod table;
pub(crate) mod tsv;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};

use api::SearchRequest;

use crate::tables::Sheet;
pub use crate::text::printable;
use crate::{AnsweredBatch, RunSummary};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Table,
    Tsv,
    Parquet,
    Json,
    MzTab,
}

impl Format {
    pub const ENDINGS: &str = ".tsv, .parquet, .json, .mztab or .txt";

    pub fn of_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "txt" => Some(Self::Table),
            "tsv" => Some(Self::Tsv),
            "parquet" => Some(Self::Parquet),
            "json" => Some(Self::Json),
            "mztab" => Some(Self::MzTab),
            _ => None,
        }
    }
}

/// What a report is about.
#[derive(Clone, Debug, Default)]
pub struct Run {
    pub files: Vec<PathBuf>,
    /// A request without spectra.
    pub options: SearchRequest,
    pub summary: RunSummary,
    /// How many batches have been added.
    batches: usize,
}

impl Run {
    fn file_name(&self, file: usize) -> Cow<'_, str> {
        self.files[file].to_string_lossy()
    }

    /// The summary with the options, without which `--after` and `--as-of` could not use it.
    pub fn to_json(&self) -> serde_json::Value {
        let mut object = serde_json::json!(self.summary);
        object["options"] = self.given_options().into();
        object
    }

    /// The options that were given; the rest had their defaults.
    fn given_options(&self) -> serde_json::Map<String, serde_json::Value> {
        let mut options = serde_json::json!(self.options).as_object().cloned().unwrap_or_default();
        options.remove("spectra");
        // The command always asks for that.
        options.remove("context");
        options
    }
}

trait Layout {
    fn head(&self, _run: &Run, _out: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }
    /// `run` does not count this batch yet.
    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()>;
    fn tail(&mut self, _run: &Run, _out: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }
}

pub struct Report {
    pub run: Run,
    layout: Box<dyn Layout + Send>,
    body: Spool,
}

impl Report {
    pub fn new(format: Format, files: Vec<PathBuf>, options: SearchRequest) -> io::Result<Self> {
        let layout: Box<dyn Layout + Send> = match format {
            Format::Table => Box::new(table::Table),
            Format::Tsv => Box::new(tsv::Tsv),
            Format::Parquet => {
                let mut sheet = parquet_file::Parquet::new()?;
                sheet.begin(&rectangle::columns(&options))?;
                Box::new(sheet)
            }
            Format::Json => Box::new(json::Json::new(Spool::new()?)),
            Format::MzTab => Box::new(mztab::MzTab::default()),
        };
        Ok(Self { run: Run { files, options, ..Run::default() }, layout, body: Spool::new()? })
    }

    pub fn add(&mut self, batch: &AnsweredBatch) -> io::Result<()> {
        self.layout.batch(&self.run, batch, &mut self.body.0)?;
        self.run.summary.add(&batch.answer);
        self.run.batches += 1;
        Ok(())
    }

    pub fn write(mut self, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::new(out);
        self.layout.head(&self.run, &mut out)?;
        self.body.copy_to(&mut out)?;
        self.layout.tail(&self.run, &mut out)?;
        out.flush()
    }
}

struct Spool(BufWriter<File>);

impl Spool {
    fn new() -> io::Result<Self> {
        tempfile::tempfile().map(BufWriter::new).map(Self)
    }

    fn copy_to(&mut self, out: &mut dyn Write) -> io::Result<()> {
        self.0.rewind()?;
        io::copy(self.0.get_mut(), out).map(drop)
    }
}

/// The names of the labs that a batch missed, separated by commas.
fn missing_labs(batch: &AnsweredBatch) -> String {
    batch.answer.coverage.missing.keys().map(String::as_str).collect::<Vec<_>>().join(",")
}
