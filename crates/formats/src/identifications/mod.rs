//! A run as it leaves a search engine: spectra in one file, and their peptides in a table.

mod agreement;
mod annotated;
mod checks;
mod columns;
mod confidence;
mod dialects;
mod least_margin;
mod locate;
mod metadata;
mod mzidentml;
mod pepxml;
mod pin_id;
mod ranks;
mod role;
mod row;
mod runs;
mod scores;
mod table;
mod titled_runs;
mod tsv;

use std::io::{Read, Seek};
use std::path::Path;

pub use self::annotated::{AnnotatedRun, LeftOut};
pub use self::columns::ColumnChoice;
pub use self::confidence::{Confidence, DECOY_MARGIN_FACTOR, WRONG_TARGETS_PER_DECOY};
pub use self::least_margin::{counted_margin, least_confident_margin};
use self::locate::locate;
pub use self::pin_id::PinId;
pub use self::runs::{path_as_text, run_path, run_stem};
pub use self::scores::CONFIDENT_MARGIN;
pub use self::table::Summary;
use self::table::Table;
pub use self::titled_runs::run_in;
use crate::format::{Format, contains, first_text, recognise};
use crate::lines::Lines;
use crate::numbered_names::NameSurvey;
use crate::problem::{Fault, FileError, Finding};
use crate::reader::Records;
use crate::readers::Readers;
use crate::record::{PeptideRules, Record};
use crate::xml::Elements;
use crate::{advice, parquet_table};

/// Why a file of identifications is refused. None is used in part, since q-values may depend on all of it.
enum Stop {
    Faulty(String),
    Disk(String),
}

impl From<String> for Stop {
    fn from(reason: String) -> Self {
        Self::Faulty(reason)
    }
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        if fault.is_of_disk() {
            Self::Disk(fault.to_string())
        } else {
            Self::Faulty(fault.to_string())
        }
    }
}

impl From<Finding> for Stop {
    fn from(finding: Finding) -> Self {
        match (finding.fault.into(), finding.line) {
            (Self::Faulty(reason), Some(line)) => Self::Faulty(format!("line {line}: {reason}")),
            (stop, _) => stop,
        }
    }
}

/// How a table is read, and held against its run.
#[derive(Clone, Debug, Default)]
pub struct TableRules {
    /// `None` is for a table that was filtered already.
    pub max_q: Option<f64>,
    pub columns: Vec<ColumnChoice>,
    pub protein_separator: Option<char>,
    /// The table's name for the run, if that is not its file's.
    pub run: Option<String>,
    /// For spectra that have few b and y ions.
    pub skips_ions: bool,
    /// An entry has the instrument's precursor, as in 0.2.0. This is only for restoring a deposit.
    pub keeps_precursors: bool,
    pub peptides: PeptideRules,
}

/// The matches of a pepXML, mzIdentML, mzTab, TSV or PIN file that pass the q-value cut.
///
/// ```
/// let table = "scan\tpeptide\tcharge\tq-value\n7\tPEPK\t2\t0.001\n8\tPEPR\t2\t0.2\n";
/// let run = "BEGIN IONS\nSCANS=7\nPEPMASS=235.6\n227.10 9\n244.17 80\n324.16 7\n373.21 40\nEND IONS\n";
/// let passing = spectramesh_formats::Identifications::read(table.as_bytes(), "psms.tsv", Some(0.01))?;
/// assert_eq!(passing.annotate(std::io::Cursor::new(run), "run.mgf")?.flatten().count(), 1);
/// # Ok::<(), spectramesh_formats::FileError>(())
/// ```
#[derive(Clone)]
pub struct Identifications {
    file: String,
    /// It is cut already, unless it [needs titles](Table::needs_titles).
    table: Table,
    summary: Summary,
    rules: TableRules,
}

impl Identifications {
    /// Keeps first-ranked rows with a q-value of at most `max_q`. `None` is for a table that was filtered already.
    pub fn read(
        source: impl Read + Send,
        file_name: &str,
        max_q: Option<f64>,
    ) -> Result<Self, FileError> {
        Self::read_with(source, file_name, TableRules { max_q, ..TableRules::default() })
    }

    pub fn read_with(
        source: impl Read + Send,
        file_name: &str,
        rules: TableRules,
    ) -> Result<Self, FileError> {
        let (file, mut lines) = (file_name.to_owned(), Lines::open(source, file_name)?);
        if recognise(lines.peek()) == Some(Format::Parquet) {
            lines = parquet_table::as_text(lines, file_name)?;
        }
        match read_table(lines, file_name, &rules) {
            Ok((summary, table)) => Ok(Self { file, table, summary, rules }),
            Err(Stop::Faulty(reason)) => Err(FileError::Identifications { file, reason }),
            Err(Stop::Disk(reason)) => Err(FileError::Disk { file, reason }),
        }
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Streams the run's identified spectra, after passes that find them. Where the table
    /// covers several runs, `run_path` picks one: by its name, and then by its folders.
    pub fn annotate<'a>(
        self,
        mut run: impl Read + Seek + Send + 'a,
        run_path: impl AsRef<Path>,
    ) -> Result<AnnotatedRun<'a>, FileError> {
        let Self { file, mut table, rules, .. } = self;
        let run_name = run_path.as_ref().to_string_lossy();
        let run_name = run_name.rsplit('/').next().unwrap_or(&run_name);
        let run_path = rules.run.as_deref().map_or(run_path.as_ref(), Path::new);
        let refuse = |reason| FileError::Identifications { file: file.clone(), reason };
        let readers = rules.peptides.readers;
        if table.needs_titles() {
            let titles = pass_over(readers, &mut run, run_name, |_, records| {
                records.filter_map(|record| record.title).collect()
            })?;
            table = table.cut_with_titles(&titles).map_err(refuse)?;
        }
        let rows = table.into_run(run_path).map_err(refuse)?;
        let survey = pass_over(readers, &mut run, run_name, |format, records| {
            let mut survey = NameSurvey::default();
            // These have native ids, so a pass over gigabytes is spared.
            if !matches!(format, Format::MzMl | Format::MzXml) {
                for record in records {
                    if let Some(name) = record.numbered_name() {
                        survey.add(name, record.charge);
                    } else if let Some(title) = &record.title {
                        survey.add_if_unnumbered(title);
                    }
                }
            }
            survey
        })?;
        let locations = pass_over(readers, &mut run, run_name, |_, records| {
            locate(&rows, records, run_path, &survey, &rules)
        })?
        .map_err(refuse)?;
        let mut records = Records::open_in(readers, None, run, run_name)?;
        // The table has the last word, also over a run that names peptides.
        records.max_q = None;
        let mut of_rows = rules.peptides.clone();
        of_rows.fixed.clear();
        records.set_rules(of_rows);
        Ok(AnnotatedRun::new(records, file, rows.matches.into_iter().zip(locations)))
    }
}

/// Gives `read` the run's whole entries, and rewinds it.
fn pass_over<T>(
    readers: Readers,
    mut run: impl Read + Seek + Send,
    name: &str,
    read: impl FnOnce(Format, &mut dyn Iterator<Item = Record>) -> T,
) -> Result<T, FileError> {
    // The last pass meets every fault of the file again, but not one of the disk.
    let mut of_disk = None;
    let records = Records::open_in(readers, None, &mut run, name)?;
    let format = records.format;
    let mut whole = records.filter_map(|record| {
        record.map_err(|finding| of_disk = Some(finding.fault).filter(Fault::is_of_disk)).ok()
    });
    let outcome = read(format, &mut whole);
    drop(whole);
    if let Some(fault) = of_disk {
        return Err(FileError::unreadable(name, fault));
    }
    run.rewind().map_err(|error| FileError::unreadable(name, Fault::from_io(&error)))?;
    Ok(outcome)
}

/// A file without columns can obey only the choices that [`Table`] itself does.
fn refuse_columns(rules: &TableRules, format: &str) -> Result<(), String> {
    rules.columns.iter().find(|choice| !Table::obeys(choice)).map_or(Ok(()), |choice| {
        Err(format!(
            "{format} has no columns, so --column {choice} cannot be obeyed; leave that out, or \
             give the matches as a table"
        ))
    })
}

fn read_table(
    mut lines: Lines<'_>,
    name: &str,
    rules: &TableRules,
) -> Result<(Summary, Table), Stop> {
    lines.peek();
    if let Some(fault) = lines.failure().filter(|fault| fault.is_of_disk()) {
        return Err(fault.clone().into());
    }
    let mut table = Table::new("tsv", rules);
    let head = first_text(lines.peek());
    let has_root = |root| head.starts_with(b"<") && contains(head, root);
    if has_root("msms_pipeline_analysis") {
        table.summary.format = "pepxml";
        refuse_columns(rules, "pepXML")?;
        pepxml::read(Elements::new(lines), &mut table)?;
    } else if has_root("<MzIdentML") || has_root("<mzIdentML") || has_root(":MzIdentML ") {
        table.summary.format = "mzidentml";
        refuse_columns(rules, "mzIdentML")?;
        mzidentml::read(Elements::new(lines), &mut table)?;
    } else {
        let other = advice::known(head, name).or(recognise(head).map(|_| "it holds spectra"));
        tsv::read(lines, rules, &mut table).map_err(|stop| match other {
            Some(advice) => format!("this is not pepXML, mzIdentML, mzTab or TSV; {advice}").into(),
            None => stop,
        })?;
    }
    table.settle_ranks()?;
    if table.needs_titles() {
        return Ok((table.summary_without_titles()?, table));
    }
    let table = table.cut(|_| false)?;
    Ok((table.summary.clone(), table))
}
