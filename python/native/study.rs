//! The command's own judgement of a run: its q-values, proteins, samples and files.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use client::FilterWatch;
use client::identification::{
    Contents, Identification, Marks, MergeOptions, ProteinFiles, Searched, Settings, Table,
    refuse_copies,
};
use client::tables::{Cell, Column, Kind, Sheet};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde_json::{Value, json};

use crate::errors::{faulty, raised, rejected};
use crate::gateways::Gateways;
use crate::waiting::wait_for;
use crate::{from_json, to_json};

/// The FASTA file and the background.
type Proteins = (Option<PathBuf>, Option<PathBuf>);
/// The folder to write, and whether it gets Parquet too.
type Output = Option<(PathBuf, bool)>;
/// The fields of [`api::QValues`].
type QValues = (f64, bool, bool, f64, bool);

/// What a `Run` fills while it goes on.
#[derive(Default)]
pub struct Gathered {
    pub searched: Searched,
    pub marks: Vec<Marks>,
}

/// Call `begin`, give it to a `Run`, and then call `finish`.
#[pyclass]
pub struct Study {
    settings: Settings,
    proteins: Mutex<Option<ProteinFiles>>,
    output: Output,
    filter: FilterWatch,
    pub gathered: Arc<Mutex<Gathered>>,
}

#[pymethods]
impl Study {
    /// Whatever can fail at once fails here, before any budget is spent.
    #[new]
    fn new(
        samples: Vec<PathBuf>,
        request: &str,
        fdr: f64,
        proteins: Proteins,
        looks_up_proteins: bool,
        output: Output,
    ) -> PyResult<Study> {
        let (fasta, background) = proteins;
        let marks = vec![Marks::default(); samples.len()];
        let searched = Searched::new(samples.len(), BTreeMap::new());
        let mut settings = Settings::new(samples, from_json(request)?, fdr).map_err(rejected)?;
        let proteins = fasta.as_deref().map(|it| ProteinFiles::open(it, background.as_deref()));
        let proteins = proteins.transpose().map_err(unusable)?;
        (settings.fasta, settings.background) = (fasta, background);
        settings.looks_up_proteins = looks_up_proteins;
        if let Some((folder, has_parquet)) = &output {
            std::fs::create_dir_all(folder)?;
            Contents {
                has_proteins: proteins.is_some(),
                has_variants: false,
                has_parquet: *has_parquet,
            }
            .check_folder(folder)?;
        }
        let gathered = Arc::new(Mutex::new(Gathered { searched, marks }));
        Ok(Study {
            settings,
            proteins: Mutex::new(proteins),
            output,
            filter: FilterWatch::default(),
            gathered,
        })
    }

    /// Gives the warning that the budget will not last. That takes samples that `are_files`.
    fn begin(
        &mut self,
        py: Python,
        gateways: &Gateways,
        are_files: bool,
    ) -> PyResult<Option<String>> {
        let (client, files) = (gateways.client()?, &self.settings.files);
        // A pipe can be read only once.
        let are_files = are_files && files.iter().all(|it| it.is_file());
        if are_files {
            let marks = files.iter().map(|it| Marks::of_file(it)).collect::<Result<Vec<_>, _>>();
            let marks = marks.map_err(faulty)?;
            refuse_copies(files, &marks).map_err(faulty)?;
            self.gathered.lock().expect(NO_PANIC).marks = marks;
        }
        wait_for(py, client.corrected_labs(&self.settings.request, &mut self.filter))?
            .map_err(raised)?;
        match are_files {
            true => wait_for(py, client.warn_of_budget(&self.settings, 0)),
            false => Ok(None),
        }
    }

    /// Gives each spectrum's q-values, the summary and the tables, and a warning if a correction has made the run uneven.
    fn finish(
        &mut self,
        py: Python,
        gateways: &Gateways,
        skipped: usize,
    ) -> PyResult<(Vec<QValues>, Vec<u8>, Option<String>)> {
        let Gathered { searched, marks } =
            std::mem::take(&mut *self.gathered.lock().expect(NO_PANIC));
        let (client, settings) = (gateways.client()?, self.settings.clone());
        refuse_copies(&settings.files, &marks).map_err(faulty)?;
        let mut run = py.detach(|| Identification::judge(settings, searched));
        (run.marks, run.summary.skipped) = (marks, skipped);
        let (request, covered) = (&self.settings.request, &run.summary.coverage.covered);
        let uneven = wait_for(py, client.uneven_labs(request, &mut self.filter, covered))?
            .map_err(raised)?;
        run.note_filter(&self.filter, &uneven.all());
        let correction = uneven.warning();
        if let Some(correction) = &correction {
            run.summary.uneven_coverage = true;
            run.note(correction.clone());
        }
        if self.output.is_some() {
            run.note_strays();
        }
        if let Some(files) = self.proteins.get_mut().expect(NO_PANIC).take() {
            py.detach(|| run.infer_proteins(files)).map_err(unusable)?;
            wait_for(py, client.find_holdings(&mut run, &self.filter))?.map_err(raised)?;
            py.detach(|| run.judge_samples())?;
        }
        let (output, tables) = (&self.output, [Table::Peptides, Table::Proteins, Table::Samples]);
        let results = py.detach(|| results_of(&run, output, &tables))?;
        let q_values = run.q_values().iter().map(|it| {
            (it.q_value, it.confident, it.identified, it.peptide_q_value, it.peptide_identified)
        });
        Ok((q_values.collect(), results, correction))
    }
}

pub const NO_PANIC: &str = "gathering does not panic";

/// The summary and the tables of `identify --merge`.
#[pyfunction]
pub fn merge(
    py: Python,
    folders: Vec<PathBuf>,
    fdr: Option<f64>,
    proteins: Proteins,
    output: Output,
) -> PyResult<Vec<u8>> {
    let (fasta, background) = proteins;
    py.detach(|| {
        let run = Identification::merge(&folders, MergeOptions { fasta, background, fdr });
        let tables =
            [Table::Psms, Table::Peptides, Table::Proteins, Table::Samples, Table::Variants];
        results_of(&run.map_err(unusable)?, &output, &tables)
    })
}

fn results_of(run: &Identification, output: &Output, tables: &[Table]) -> PyResult<Vec<u8>> {
    if let Some((folder, has_parquet)) = output {
        std::fs::create_dir_all(folder)?;
        run.write(folder, *has_parquet)?;
    }
    let mut all = BTreeMap::new();
    for table in tables {
        let mut columns = Columns(Vec::new());
        run.fill(*table, &mut columns)?;
        all.insert(format!("{table:?}").to_lowercase(), columns.0);
    }
    Ok(to_json((run.to_json(), all)))
}

/// An error of the system stays one, and any other is the fault of a file's content.
fn unusable(error: io::Error) -> PyErr {
    match error.kind() {
        ErrorKind::Other => PyValueError::new_err(error.to_string()),
        _ => error.into(),
    }
}

/// Each with its name, the package's name for its kind, and its cells.
struct Columns(Vec<(&'static str, &'static str, Vec<Value>)>);

impl Sheet for Columns {
    fn begin(&mut self, columns: &[Column]) -> io::Result<()> {
        let name_of = |kind| match kind {
            Kind::Text => "text",
            Kind::Whole => "whole",
            Kind::Number => "number",
            Kind::Flag => "flag",
        };
        self.0.extend(columns.iter().map(|&(name, kind)| (name, name_of(kind), Vec::new())));
        Ok(())
    }

    fn row(&mut self, cells: &[Cell]) -> io::Result<()> {
        for ((.., column), cell) in self.0.iter_mut().zip(cells) {
            column.push(match *cell {
                Cell::Empty => Value::Null,
                Cell::Text(text) | Cell::Plain(text) => json!(text),
                Cell::Whole(number) => json!(number),
                Cell::Number(number) | Cell::Rounded(number, _) => json!(number),
                Cell::Flag(flag) => json!(flag),
            });
        }
        Ok(())
    }
}
